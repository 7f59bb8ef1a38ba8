# Packets to two dead hosts fill a small send buffer (open)

- **Found by:** independent model-run review of the core.
- **Symptom:** Five hosts on one bridge, with `required_backups=2`; two lose their links at once, and the ARP caches are flushed. For the 20 s
  observed, updates of the others repeatedly waited up to 2.7 s, and about half of the local reads were refused. No update failed.
- **Check:** One run of real processes whose `UdpEndpoint` was patched to ask for 212,992 bytes, as `net.core.wmem_max` often grants. The kernel
  counted thousands of `SndbufErrors`. There were none, and no stall, with the unpatched build and 4 MiB, or when hosts died 12 s apart.
- **Cause:** The kernel keeps up to 208 KiB for each unresolved address for 3 s, and charges it to the socket, which all peers share.
  Heartbeats and consensus messages keep going to a silent host until it is removed. The stalls apparently prevented that removal.
- **Fix:** None. Set `net.core.wmem_max` as the manual says; members warn below 4 MiB.
- **Untried:** After `EAGAIN`, limiting the datagrams to addresses that have been silent. A peer may answer from another address, and a
  long message needs all its datagrams. A second socket for silent peers would change the port to which they reply.
  A further socket on the same port (`SO_REUSEPORT`, with a filter that gives all input to the first) would not, but no test without
  network namespaces would reach it.
- **Traffic:** In the simulator, an idle member sends the two hosts about 2,000 packets per second until their removal. That fills the buffer in about
  0.3 s, so a limit that starts when a member is shown as down would come too late.
- **Test:** `SecondCrashTest.packetsToTwoDeadHostsFitIntoDefaultSendBuffer` is expected to fail. It counts simulated packets, since
  the kernel's part needs network namespaces.
