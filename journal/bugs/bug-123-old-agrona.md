# Bug 123: with Agrona 2.6.0, an owner failed under overload

**Found by** independent model-run reproduction of the documented limits (K62).

**How it showed.** A full admission queue wrote past its end.

**Cause.** An application's dependencies can select an older Agrona than the grid's.

**Fix.** The join appends three messages to a ring of 128 bytes, and refuses an Agrona that accepts the third. That tests the
behaviour, so it also works for a shaded jar.

**Cost.** Such an application must raise its Agrona to 2.6.1.

**Test.** `PlatformsTest.agronaWithOverflowingRingIsRefused`, on the real 2.6.0.
