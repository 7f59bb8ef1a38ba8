# Hardening the packet encryption

## Problem

A review of `CipherGuard` found three faults. Reading the rest of the receive path for the same kinds found a fourth.

| Fault | Consequence |
| --- | --- |
| Heads and bodies used one key and one counter, with no associated data | A recorded body was accepted as a head. Its bytes come from rows, which outsiders can influence. |
| A source's cached cipher was replaced before the packet was authenticated | One packet with a false sequence number cost two key derivations, and evicted the valid key. |
| The secret went straight into HKDF | One recorded packet let a guess be tested in about 1 us, and 16 typed characters can be guessed. |
| The replay window of the 8,193rd source replaced the oldest | Each command is a new source, so a `status` every minute fills the table in six days. A recorded `stop` was then accepted again. |

## Sections

The kind of section is in the nonce, so the two kinds could not collide even with separate counters. The associated data adds the
source, the length and the protocol version; the cluster name is in the key. A body cannot be bound to its head, because it is
encrypted once for all targets. The head names the body's sequence number instead, which selects exactly one ciphertext.
Separate keys for heads and bodies would also work, but double the cipher contexts that a relay keeps in its cache.

## Cached state

A new cipher is cached only after it has authenticated a section, and never displaces one of a later generation, so a replay cannot
evict it either. Two are kept, because one packet's body and head can lie on both sides of a key change. An evicted source leaves its
highest sequence number, about 32 bytes. That table has no limit: only a process that knows the secret adds to it, once.
A limit would have to refuse new members or accept replays.

## Stretching

One derivation in a new JVM, one run each on a busy machine. The iteration counts are of similar cost to a guesser.

| Function | libcrypto | JDK | JDK without the optimizing compiler |
| --- | --- | --- | --- |
| PBKDF2-HMAC-SHA256, 600,000 iterations | 247 ms | 428 ms | 1,877 ms |
| **PBKDF2-HMAC-SHA512, 210,000 iterations** | 136 ms | 462 ms | 841 ms |

scrypt and Argon2 resist special hardware better, but the JDK has neither, and hosts with and without libcrypto must agree.
The salt is the cluster name, the only value that all members share before their first packet. Keys are cached for each
process, so a simulation of thousands of members derives one. A random secret remains the advice: stretching adds about 18 bits.

## Replies from another address

A sender that knows only an address learns the target's member id from a reply. It stored that id under the reply's source address.
A wildcard socket sends from the address that the kernel selects, so with `advertised_address=127.0.0.2` the id was stored under
127.0.0.1, and every retry was refused again.

| Option | Result |
| --- | --- |
| Accept packets without a target id | Allows replays to a restarted process. |
| Reply from the address at which the packet arrived (`IP_PKTINFO`) | Needs `recvmsg` and `sendmsg`, and does not cover NAT. |
| Name the advertised address in the reply | Fails for a seed that is another address of the same member. |
| Repeat a number that the sender gave the address | Chosen. It is authenticated, and uses echo fields that these packets do not need. |

## Reviewed and unchanged

- A refusal is not authenticated. It only supplies the text of an error, is never longer than its cause, and is rate-limited.
- A packet for another member id is answered before the replay check. The answer is no longer than the packet, and is not answered itself.
- The replay window advances only after head and body are both authenticated and the target has matched.
