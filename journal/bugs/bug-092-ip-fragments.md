# Bug 92: 2 s of congestion stop updates for up to 30 s

- **Found by:** fault tests on virtual machines (K32); independent model-run testing reproduced it with network namespaces.
- **Symptom:** after the congestion had ended, updates failed for 12 to 18 s, while heartbeats passed.
- **Cause:** packets of up to 64 KB were single datagrams, which IP fragmented. The kernel keeps the fragments of an incomplete
  datagram for 30 s, and drops all further fragments once `ipfrag_high_thresh` is reached.
- **Fix:** `SegmentingEndpoint` cuts a packet to the path's MTU, which it asks the kernel for once a second. The receiver keeps 128
  incomplete packets, and a new one replaces the oldest. Loopback needs no segments.
- **Not ported:** the repair of single segments and the congestion window of [the rewrite](../rejected/datagram-size.md). One lost segment
  still loses its packet, as one lost fragment did.
- **Cost:** 12 bytes for each segment, two more copies, and up to 8 MiB of heap. At an MTU of 1,500, a full packet is 45 datagrams in each
  direction's system calls; the rewrite measured about 2 us for each. This version's CPU time was not measured.
- **Test:** `SegmentingEndpointTest`.
