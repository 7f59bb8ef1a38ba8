# Bugs 724 to 726 and 802: reports waited in a library's buffer, where no lag showed

**Found by** independent, model-run testing, in the first runs of a gateway over TLS.

| Bug | How it showed | Cause |
| --- | --- | --- |
| 724 | With TLS 1.3 and a venue with OpenSSL's defaults, the gateway never read the Logon. | MINA 2.1 stops decrypting a read after a handshake message, here a session ticket, and keeps the rest until the next read. |
| 725 | A report followed a key update. Orders were granted past the limit for 29.5 s. | The same. |
| 726 | A heartbeat's `BodyLength` was 2,000 too high. Orders were granted past the limit for 72 s. | The decoder kept the following reports as that message's body, and [the check of the socket](bug-521-backlog-in-socket.md) counted them as read. |
| 802 | The last report's `BodyLength` was 1 too low. Orders were granted past the limit for 30 s. | The decoder dropped it, and only the next message revealed the gap. |

**Fix.** `TlsRecordFilter` passes at most one TLS record at a time, so no complete record can stay behind.
And any field after the last decoded message counts as a backlog, so the books refuse orders after 250 ms. `UndecodedBytes` compares the end of each read with that message.
The first fix of 726 looked into the decoder's buffer instead, and so missed 802, which the next test found.

| Option for TLS | Result |
| --- | --- |
| MINA 2.1.13 | Its bytecode has the same loop. |
| MINA 2.2 | It has another TLS filter, which QuickFIX/J 2.3.1 was not written for. Not tried. |
| Only TLS 1.2 | It passed the tester's loads, but excludes venues that require 1.3. |

My first test passed without the fix: Java's key update requests an answer, and MINA decrypts again after sending it. It fails with three updates in one read.

**Cost.** After a wrong length, the books refuse orders until a message is decoded or the heartbeat timeout ends the connection: 74 s in the tester's script. Each read compares one message.

**Test.** `GatewayTlsTest`, `TlsRecordFilterTest`; in `GatewayGapTest`, `refusesOrdersAfterLastMessageHasWrongBodyLength` and `lineBreakAfterEachMessageIsNoLag`. The four scripts pass on real processes.
