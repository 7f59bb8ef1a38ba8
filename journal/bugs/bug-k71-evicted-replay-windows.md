# K71: the table of evicted replay windows never shrinks

- **Found by:** the design of the encryption, which recorded it. It was read, not run.
- **Symptom:** with `cluster_secret`, a member keeps about 32 bytes for each source beyond 8,192. Each command is a source, so
  a `status` every minute costs 17 MB a year. Only a holder of the secret can add an entry.
- **Why it stays:** the entry is all that refuses a replay of that command's recorded packets. Packets carry no time that a member could
  check, because wall clocks may be wrong, so dropping an entry would trade a promise for this memory. Bounding it needs a challenge
  in every first contact, which is a new protocol. A restart clears the table.
