# A statement file did not free a killed gateway's allowance

- **Found by:** independent, model-run testing.
- **Symptom:** At a venue that answers no request, each kill left a revoked allowance that held headroom.
- **Cause:** Only the venue's own statement released them.
- **Fix:** The gateway revokes its predecessor's allowances at its start, and also releases them when it finds a book resumed by a file.
- **Cost:** None.
- **Test:** `GatewayKillTest.statementFileFreesAllowanceOfKilledGateway`.
