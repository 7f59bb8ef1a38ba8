# Bug 83: after a reboot with all clocks behind, an expired mark was valid

**Found by** independent model-run reproduction of the documented limits (K21).

**How it showed.** All hosts were down for 30 s and booted an hour behind. A sell was granted at a mark of 32 s, with a maximum
age of 20 s.

**Cause.** Only wall clocks can measure that downtime, and a negative one counted as 1 s. A smaller step back cannot even be
noticed.

**Fix.** A partition stores its time at each start for which no host kept its monotonic clock.
`ProcessorContext.getLastRebootTimeMs` returns it, and the risk model treats every earlier mark as expired. The first record of an
epoch may have only the primary's sample, so a later sample of a host that has not rebooted withdraws that time.

**Other options.** Advancing the clock by a year would need no new method. But it would falsify every age after an ordinary power
cycle, and marks store their time as 32-bit seconds.

**Cost.** After a reboot of all of a partition's hosts, its marks are invalid until a tick or an import, even with correct clocks.
One system row and one method are new.

**Test.** `ElapsedTimeTest.datesRebootOfEveryHostAfterAllEarlierTimes`, and `ValuationTest.markFromBeforeRebootOfEveryHostIsInvalid`.
