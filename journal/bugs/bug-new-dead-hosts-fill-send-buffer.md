# Packets to two dead hosts fill a small send buffer

- **Found by:** independent model-run review of the core.
- **Symptom:** Five hosts on one bridge, with `required_backups=2`; two lose their links at once, and the ARP caches are flushed. For the 20 s
  observed, updates of the others repeatedly waited up to 2.7 s, and about half of the local reads were refused. No update failed.
- **Check:** One run of real processes whose `UdpEndpoint` was patched to ask for 212,992 bytes, as `net.core.wmem_max` often grants. The kernel
  counted thousands of `SndbufErrors`. There were none, and no stall, with the unpatched build and 4 MiB, or when hosts died 12 s apart.
- **Cause:** The kernel keeps up to 208 KiB for each unresolved address for 3 s, and charges it to the socket, which all peers share.
  Heartbeats and consensus messages keep going to a silent host until it is removed. The stalls apparently prevented that removal.
- **Fix:** On `EAGAIN`, `SendSockets` continues on a further socket of the same port (`SO_REUSEPORT`, with a filter that gives all input to the
  first), up to 4 MiB in all. The kernel's queue for each address is bounded, so a few sockets always leave one free.
- **Rejected:** Limiting the datagrams to silent addresses. A peer may answer from another address, and under load the buffer is full
  within about 8 ms, before any silence is known.
- **Traffic:** In the simulator, an idle member sends the two hosts about 2,000 packets per second until their removal. That fills the buffer in about
  0.3 s, so a limit that starts when a member is shown as down would come too late.
- **Check of the fix:** One endpoint with 212,992 bytes in a network namespace sent 9,000 bytes each millisecond to one live and eight unresolved addresses.
  The live one received 6 of 3,000 datagrams with one socket, and all with five. With two unresolved addresses and 200 bytes, one socket lost none either.
  The five-host case was not repeated.
- **Test:** `UdpEndpointTest.furtherSendSocketsShareThePortButReceiveNothing`. `datagramsToDeadHostsDropNoneToLiveHost` reaches the `EAGAIN`
  through a model of the kernel's queues, with 2, 8 and 17 dead hosts.
