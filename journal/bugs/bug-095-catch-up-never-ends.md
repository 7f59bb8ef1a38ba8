# Bug 95: a follower never catches up with a hot partition

- **Found by:** independent model-run testing of reads, of recorded histories and of storage.
- **Symptom:** after a cut of 3 s, a copy, a backup or a joining member received gigabytes and completed no snapshot while the load ran.
- **Cause:** a response had at most 200 KB of entries, and a follower has one request outstanding. A partition that wrote more in one
  round trip left the follower behind the log tail, which restarted its snapshot.
- **Fix:** a request asks for twice the entries that have been pushed since the previous one, up to 8 MiB. Responses of quiet
  partitions keep their size, and so does a retry. A gap whose later entries did not fit the buffer includes what is pushed
  until the response arrives. A retry names its next chunk, so a response that exceeds the socket buffer arrives in parts.
- **Cost:** two fields in `FETCH`. A primary sends up to twice a partition's rate to each follower that is catching up.
- **Test:** `CatchUpTest`.
