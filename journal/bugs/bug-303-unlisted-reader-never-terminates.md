# A reader that the recovered state did not list never terminated

**Found by** independent, model-run testing of release 0.4.

**Symptom.** A reader was cut off during a restore and `accept-loss`. After its return it answered no read, logged nothing and did not end.

**Cause.** The new cluster checked only seeds and recorded addresses for members of the replaced one, and a member without replicas sends no check itself.

**Fix.** A heartbeat with a replaced cluster id from an unlisted directory is answered with a check, which leads to the usual verdict.

**Cost.** None.

**Test.** `RestoreDetectionTest.clientThatRecoveredStateDoesNotListEnds`.
