# Bug 14: a resumed host serves replaced values as fresh

- **Found by:** the manual admitted it (K16); independent model-run testing reproduced it with a preloaded library.
- **Symptom:** for up to 81 ms after a suspension of 3 s, `tryRead` returned a value that had been replaced meanwhile.
- **Cause:** freshness and leases used `CLOCK_MONOTONIC_RAW`, which stands still during a suspension.
- **Fix:** the clock adds `CLOCK_BOOTTIME - CLOCK_MONOTONIC`, less the offsets of its time namespace. That term is cached.
  Every reading compares `CLOCK_REALTIME_COARSE` with the raw clock, and measures the term again after a jump of 25 ms.
  `CLOCK_BOOTTIME` alone would not do: NTP slews it by up to 500 ppm.
- **Stored data:** a member that starts on a host that has been suspended uses another boot id for its clock records.
  Readings of earlier releases lack the term, and the difference would otherwise count as elapsed time.
- **What remains:** a hypervisor that freezes all of a guest's clocks leaves no trace before the next packet arrives.
  It stays an assumption, because no fix keeps local reads. Take a read that is answered from the local copy, and insert such a
  freeze just before it, during which another host updates the row. The guest's memory and clocks are the same in both runs, so
  the read gives the same answer, which is now stale. Only two designs avoid that. A read could wait for a round trip that it has
  started itself, and would then never be local. Or an update could wait for every copy's acknowledgement without a timeout, and
  one crashed reader would then stop all updates.
- **Cost:** a second vDSO call in each clock reading, which was not measured. After a suspension, the processes of a host agree
  only to within one clock reading, some tens of nanoseconds.
- **Test:** `RawMonotonicClockTest`; `FrozenClockTest.refusesReadIfClockStoppedDuringPause` is expected to fail.
