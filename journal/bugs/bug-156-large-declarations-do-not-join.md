# Bug 156: a member with 1 MB of declarations did not join

- **Found by:** independent model-run testing of the documented limits.
- **Symptom:** The member had not joined after 30 s.
- **Cause:** Its heartbeats carried its declarations in bursts, as in [bug 117](bug-117-large-catalog-stops-cluster.md).
- **Fix:** That of bug 117.
- **Cost:** As for bug 117.
- **Test:** `LargeCatalogTest`.
