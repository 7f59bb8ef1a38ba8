# `setClusterSecret` kept a newline that the commands strip

**Found by** model-run code review, and reproduced in a unit test.

**How it showed.** An application that passes the content of a secret file to `setClusterSecret` kept its last newline.
`--secret-file` on the same file strips it, so every command derived another key than the members.

**Cause.** Only the text form of the setting was stripped.

**Fix.** The setter uses the text form. Cluster and host names cannot contain white space.

**Cost.** Members whose secret has leading or trailing white space get another key, so they must be upgraded together. The
16 characters are counted without it.

**Test.** `GridConfigTest.stripsNewlineOfSecretAsCommandsDo`.
