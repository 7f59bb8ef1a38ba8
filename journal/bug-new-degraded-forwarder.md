# With two hops, a forwarder's bad link stops updates between healthy hosts (open)

- **Found by:** independent model-run testing of the core.
- **Symptom:** with `fan_out=two_hop`, one host without replicas lost 30% of its packets, or all above 1,400 bytes. Updates between the other
  hosts failed for 12 to 13 s at a time, for as long as that lasted. Nothing was lost or answered wrongly. With `direct`, none failed.
- **Cause:** every host forwards, and counts as working while its small heartbeats pass. Requests, results, frames and their retries all take that hop.
- **Not fixed:** no fix was tried. Sending retries directly would not repair the frames. A host needs to be judged by the traffic that it
  delivers, and that changes the routes of every large cluster. Stopping the members of the degraded host takes it out of the routes.
- **Test:** `ReroutingTest.routesAroundForwarderWithLossyLink`, which is expected to fail.
