# Bug 227: a statement file released a working order if the venue's clock was ahead

**Found by.** Independent, model-run testing.

**Symptom.** With the venue 2 s ahead, an order that arrived 0.5 s after the file was closed.

**Cause.** The cluster's time of the order was compared with the venue's time of the file.

**Fix.** An order that changed after the last suspension, and within 60 s of the file, is kept unless the venue's own time of its last report precedes the file. The file must follow the suspension by the largest lead that a live report's time has shown. Its cursor overlaps by 60 s. Keeping every order of the last 60 s, as first suggested, would not release those that ended during a short outage.

**Cost.** A file keeps an unsent order of the last 60 s unless a suspension followed it. A venue that has sent no report yet has shown no lead.

**Test.** `ArrivalOrderTest.checksEveryInterleaving`, with `TWO_SECONDS_AHEAD`; `StatementCheckTest.fileOfVenueWhoseClockIsAheadMustFollowSuspension`.
