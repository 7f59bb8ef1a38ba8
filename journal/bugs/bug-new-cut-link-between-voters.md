# With the link between two voters cut, the third one's crash left no coordinator

**Found by** independent model-run testing of the core.

**How it showed.** With four hosts, the crashed member's partitions stayed unavailable for the 30 s observed, although the two voters
reached each other through the fourth host. `safe-to-stop` had called the stop safe.

**Cause.** Consensus messages went only by address, which has no detour.

**Fix.** They also take the route to the member at that address. Of a fragmented message only the manifest does, and its fragments are
requested and sent the way that it came. The consensus already tolerates duplicates.

**Other options.** Replacing a voter that the coordinator cannot reach misses a cut between two followers. Routing only after a
silence would alternate between silence and replies, close to the election timeout of 50 ms.

**Cost.** Twice the consensus requests and up to four times the short replies. A state of up to 60 KB goes to each voter twice.
Members have routes only once they are admitted, so a restart of all voters still needs direct links from one of them to a quorum.

**Test.** `CoordinatorLinkTest.twoVotersWithCutLinkSurviveCrashOfThird`. `FakeTransport.send` threw; it now loses the message, so
the control plane's tests still show that it works without relays.
