# Bugs of release 0.4

Independent, model-run testing of `d56f4e6f` found the bugs 201 to 293, and later 301 to 352. Those from 361 on were found by testing their fixes, before any release.
The O numbers are limits that the release admitted. A file can cover several numbers. The [README](../../README.md#known-issues) lists what is still open.

| Bug | Entry |
| --- | --- |
| 201 | [Listing books in the firm removed them from their desk](bug-201-firm-listing-removes-desk.md) |
| 202 | [a spread's first leg frees its desk's headroom](bug-202-order-between-spread-legs.md) |
| 203 | [a spread passes every gross and position limit](bug-203-spread-passes-leg-limits.md) |
| 204 | [a trade that contradicted its own order was applied, and the position was wrong](bug-204-trade-contradicts-order.md) |
| 205 | [A publisher that was cut off restored its old FX rate in every book](bug-205-isolated-publisher-restores-old-rate.md) |
| 206 | [an order counts as closing beside an unrecorded one](bug-206-closing-order-beside-unrecorded-order.md) |
| 207 | [a tick does not revalue unrecorded orders](bug-207-tick-misses-unrecorded-orders.md) |
| 208 | [a close frees the replacement of a filled order](bug-208-close-frees-pending-replacement.md) |
| 209 | [`tryReserve` accepts a quantity that overflows](bug-209-local-quantity-overflow.md) |
| 210 | [`CHECK_ORDER` ignores the largest order and the collar](bug-210-check-order-ignores-size-and-collar.md) |
| 211 | [A concurrent detachment left a listed book that no parent bound](bug-211-detach-races-listing.md) |
| 212 | [One book with 64 halts aborted the firm's halt](bug-212-firm-halt-stops-at-full-book.md) |
| 213 | [`allowances --revoke` stopped at the first unavailable book](bug-213-revocation-stops-at-unavailable-book.md) |
| 214 | [a refused statement kept its bookings, and doubled a position](bug-214-refused-statement-keeps-bookings.md) |
| 215 | [A canceled trade in a statement was booked as another trade](bug-215-trade-report-cancellation.md) |
| 216 | [An early acknowledgement ended the statement](bug-216-early-acknowledgement.md) |
| 217 | [a session overwrote the orders of a session whose name extends its own](bug-217-session-adopts-orders-of-longer-name.md) |
| 218 | [a plain import gave a new position no cutoff](bug-218-new-position-gets-no-cutoff.md) |
| 219 | [a plain partial import replaced the cutoffs of other positions](bug-219-partial-import-replaces-cutoff.md) |
| 220 | [a bust that trailed the statement left the restored quantity unreserved](bug-220-bust-trails-statement.md) |
| 221 | [a bust that overtook the first statement reversed the wrong quantity](bug-221-bust-overtakes-correction-in-file.md) |
| 222 | [after a cutoff was corrected, a bust reversed the wrong quantity](bug-222-corrected-cutoff-skips-correction.md) |
| 223 | [a statement reverted a newer correction with the same timestamp](bug-223-statement-reverts-newer-correction.md) |
| 224 | [a new order with the ids of one that ended unseen was never reserved](bug-224-reused-ids-overtake-statement.md) |
| 225 | [another trader's order with the ids of an ended order was never reserved](bug-225-foreign-order-reuses-own-ids.md) |
| 226 | [a statement file merged two working orders](bug-226-statement-file-merges-orders.md) |
| 227 | [a statement file released a working order if the venue's clock was ahead](bug-227-statement-file-of-venue-clock-ahead.md) |
| 228 | [the rate of a penny was read as that of a pound](bug-228-rate-of-minor-unit.md) |
| 229 | [a price in cents turned off the check for a missing multiplier](bug-229-minor-unit-skips-type-check.md) |
| 230 | [a total row was loaded as cash](bug-230-total-row-as-cash.md) |
| 231 | [leading zeros were dropped from codes and accounts](bug-231-leading-zeros-dropped.md) |
| 232 | [an option at one cent got the multiplier 1](bug-232-derived-multiplier-of-one.md) |
| 233 | [Without a UTF-8 locale, commands stored corrupted arguments](bug-233-arguments-in-posix-locale.md) |
| 234 | [A restored cluster showed a desk's limit or the firm's halt, and granted orders past it](bug-234-restore-has-half-a-change.md) |
| 235 | [A restored book without a limit traded without `--confirm-loss`](bug-235-first-limit-confirms-loss.md) |
| 236 | [A backup had an import's completion without its positions](bug-236-backup-has-completion-without-positions.md) |
| 237 | [Over HTTP/1.0, a truncated table looked complete](bug-237-truncated-http-10-response.md) |
| 238 | [an allowance's orders are dated after a halt that they preceded](bug-238-local-order-time.md) |
| 239 | [explain silently skipped compressed days](bug-239-explain-skips-compressed-files.md) |
| 240 | [a position limit's refusal is 10,000 times too large](bug-240-position-limit-detail.md) |
| 241 | [The documented pandas call changed instrument names](bug-241-pandas-changes-names.md) |
| 242 | [A request for all trades could return only today's](bug-242-all-trades-request.md) |
| 242 | [`tryReserve` accepts orders after an accepted loss](bug-242-allowance-after-accepted-loss.md) |
| 242 | [A backup could miss a write error, and did not sync every new directory](bug-242-backup-syncs.md) |
| 242 | [CSV and call changed values, and a new audit directory was not synced](bug-242-csv-and-call-values.md) |
| 242 | [an export's rename was not synced](bug-242-export-not-synced.md) |
| 243 | [An overloaded partition acknowledged nothing, also after the load had fallen](bug-243-overload-outlasts-load.md) |
| 244 | [A backlog that reached the timeout turned a caller's throughput into zero](bug-244-backlog-expires-in-flight.md) |
| 245 | [A burst of long updates stopped all partitions, and the backups reloaded](bug-245-long-entries-overrun-backups.md) |
| 246 | [A brief saturation blocks the relief of a saturated owner](bug-246-backoff-blocks-relief.md) |
| 247 | [A relay that cannot send stayed the relay](bug-247-mute-relay.md) |
| 248 | [A rolling change of `fan_out` stopped partitions](bug-248-mixed-fan-out.md) |
| 249 | [Two-hop routes kept unfit forwarders](bug-249-unfit-forwarders.md) |
| 250 | [With four voters, a failed disk or a wrong MTU cost the tolerance of one crash](bug-250-impaired-fourth-voter.md) |
| 251 | [A pause of 2 s ended a leave as `CLOSED`, with nothing handed over](bug-251-pause-ends-leave.md) |
| 252 | [One host's slow disk keeps another's broken link in its primary roles](bug-252-slow-disk-hides-broken-link.md) |
| 253 | [A former owner's kept replicas made the cluster reject inserts](bug-253-kept-replicas-reject-inserts.md) |
| 254 | [A patch kept every deleted key on the heap](bug-254-patch-keeps-deletes.md) |
| 255 | [`CREATE_BOOK` scanned every closed order of its partition](bug-255-new-book-scans-closed-orders.md) |
| 256 | [A process could not join a third time under `ulimit -v`](bug-256-rejoin-address-space.md) |
| 257 | [A restore that outlasted `join_timeout` ended its owners](bug-257-restore-outlasts-join-timeout.md) |
| 258 | [An upgrade with one absent owner opened no partition](bug-258-upgrade-with-absent-owner.md) |
| 259 | [`MADV_COLLAPSE` blocked the agent beside a real-time thread](bug-259-collapse-blocks-agent.md) |
| 260 | [A parent cgroup's memory limit was ignored, and then counted by each member](bug-260-parent-cgroup-limit.md) |
| 261 | [A common systemd filter killed a member](bug-261-seccomp-filter.md) |
| 262 | [Execution ids fill the row memory within a trading day](bug-262-execution-ids-fill-memory.md) |
| 440, 471 | [An import failed after 16,000 fills since its cutoff](bug-440-import-after-many-fills.md) |
| 520, 525, 547, 551, 553 | [After a change of the retention, a statement booked an expired trade again](bug-520-retention-change-doubles-trade.md) |
| 528 | [A disconnection reached the last of many books seconds late](bug-528-suspension-reaches-last-book-late.md) |
| 550 | [The first statement after the upgrade halted a book for a bust that 0.4 had booked](bug-550-upgrade-halts-corrected-bust.md) |
| 590 | [A member without a copy of the positions reserved before the upgrade's count](bug-590-order-before-upgrade-count.md) |
| 591 | [Pending drop copies blocked the renewals of a book with many sources](bug-591-copies-exceed-row-limit.md) |
| 592 | [A blocking order check forwarded one read after another](bug-592-sum-forwards-reads-in-sequence.md) |
| 263 | [At a full row memory, fills were rejected, releases repeated without end, and allowances kept accepting](bug-263-orders-at-full-row-memory.md) |
| 264 | [an allowance stops refilling after 9.2e14 currency units](bug-264-allowance-total-exhausted.md) |
| 264 | [A moment of full shared memory disqualified a process as the writer for good](bug-264-full-shared-memory-disqualifies-writer.md) |
| 264 | [An owner's heap grew with each join of another member](bug-264-heap-grows-with-joins.md) |
| 265 | [An order could not be canceled after a statement had listed its pending request](bug-265-cancel-after-pending-entry.md) |
| 266 | [A replacement that was confirmed only with PossResend was ignored](bug-266-resent-confirmation.md) |
| 267 | [Each clean nightly stop leaked every open allowance](bug-267-nightly-stop-leaks-allowances.md) |
| 268 | [A statement file did not free a killed gateway's allowance](bug-268-statement-file-keeps-allowance.md) |
| 269 | [A busy session stopped renewing its leases after a sequence reset](bug-269-lease-after-sequence-reset.md) |
| 270 | [a late-reported trade during a statement left the book unreconciled for good](bug-270-late-trade-during-statement.md) |
| 271 | [after order ids restarted, orders that ended unseen kept books from resuming](bug-271-reused-order-ids-prevent-resumption.md) |
| 272 | [a book never stayed resumed while fills trailed the statement](bug-272-trailing-fills-prevent-resumption.md) |
| 273 | [a fill during the statement kept a lost replacement reserved](bug-273-fill-during-statement-keeps-replacement.md) |
| 274 | [a statement file revived a replaced order that had ended](bug-274-statement-file-revives-replaced-order.md) |
| 275 | [a statement file without order ids left the book unreconciled for good](bug-275-statement-file-without-order-ids.md) |
| 276 | [A padded MsgSeqNum suspended the books at the scheduled logout](bug-276-padded-sequence-number.md) |
| 277 | [a refused import left books suspended](bug-277-refused-import-suspends-books.md) |
| 278 | [idle allowances overflow a desk's sum](bug-278-allowances-overflow-sum.md) |
| 279 | [A repeated `resume --firm` left books halted, and exited with 0](bug-279-repeated-firm-resume.md) |
| 280 | [a replacement that only reduces an order is refused](bug-280-reduction-refused.md) |
| 281 | [the morning import kept an expired FX rate without a word](bug-281-import-keeps-expired-rate.md) |
| 282 | [`PricePublisher.close` missed a holder that preceded the tick](bug-282-publisher-misses-new-holder.md) |
| 283 | [The gateway read the account 1200-1299 as a range](bug-283-account-read-as-range.md) |
| 284 | [import refused CNH, also in the cluster's own export](bug-284-import-refuses-offshore-yuan.md) |
| 285 | [a symbol with a leading dash, and a price with an exponent, were refused](bug-285-symbol-with-dash.md) |
| 286 | [One old application blocked a restore, and the messages gave other causes](bug-286-restore-blocked-by-old-application.md) |
| 287 | [After set-retention, a member served no replicas-only table](bug-287-http-after-set-retention.md) |
| 288 | [One slow HTTP client blocked all queries](bug-288-slow-http-client.md) |
| 289 | [audit refused its own archive after accept-loss](bug-289-audit-after-accept-loss.md) |
| 290 | [A sibling's pause makes a private copy stale](bug-290-private-copy-stale.md) |
| 291 | [A crashed writer's copy stayed in shared memory](bug-291-crashed-copy-file.md) |
| 292 | [`awaitVersion` did not make the standby take over](bug-292-version-wait-stall.md) |
| 293 | [`get` ignored a parent's halt, and several messages named no remedy](bug-293-control-messages.md) |
| 293 | [two statements about imports were false](bug-293-import-messages.md) |
| 293 | [the remaining false statements](bug-293-remaining-messages.md) |
| 301 | [A copied table kept deleting rows after its retention was lengthened](bug-301-lengthened-retention-deletes-rows.md) |
| 302 | [One restart without a copied table's retention removed it for good](bug-302-omitted-retention-is-permanent.md) |
| 303 | [A reader that the recovered state did not list never terminated](bug-303-unlisted-reader-never-terminates.md) |
| 304 | [After a recovery of the voters, a host kept two sets of copies](bug-304-recovery-splits-host-copy.md) |
| 305 | [A restored owner served a sibling's copy of the discarded history](bug-305-restore-imports-discarded-copy.md) |
| 321 | [A running gateway booked a named instrument under the unnamed id with its digits](bug-321-number-becomes-name.md) |
| 322 | [A statement was applied without its unreadable entry (322 to 324, 343)](bug-322-statement-with-unreadable-entry.md) |
| 325 | [a halt before the first limit was lost](bug-325-halt-before-first-limit.md) |
| 326 | [An order was sent with question marks in its Account](bug-326-name-outside-charset.md) |
| 327 | [a statement file released a pending replacement](bug-327-file-frees-pending-replacement.md) |
| 328 | [An outage of the grid prevented cancellations](bug-328-grid-outage-blocks-cancellation.md) |
| 329 | [A copy of another session's reject released this session's replacement](bug-329-copied-cancel-reject.md) |
| 330 | [a statement between a spread's legs resumed the book with one leg](bug-330-statement-between-spread-legs.md) |
| 331 | [a statement file resumed the source of a gateway that was cut off](bug-331-file-resumes-isolated-gateway.md) |
| 332 | [A statement booked a trade again after its number became a name](bug-332-trade-rebooked-under-new-name.md) |
| 333 | [A restart forgot an unmatched drop copy](bug-333-restart-forgets-drop-copy.md) |
| 334 | [equal ids at two venues halted the book](bug-334-equal-ids-of-two-venues.md) |
| 341 | [the upgrade's partial import dropped the earlier gateway's fills](bug-341-partial-import-drops-gateway-fills.md) |
| 342 | [an import ignored an amendment that an earlier release had booked](bug-342-import-misses-amendment-of-earlier-release.md) |
| 344 | [a plain import that was repeated after a restore dropped the day's fills](bug-344-repeated-import-after-restore.md) |
| 345 | [a new correction of a trade that release 0.1 had corrected was dropped](bug-345-correction-of-first-release-dropped.md) |
| 346 | [after the upgrade, a bust reversed an outdated quantity](bug-346-bust-reverses-outdated-quantity.md) |
| 347 | [the first statement doubled an earlier release's imported positions](bug-347-statement-doubles-untraded-import.md) |
| 348 | [a restore lost a trade that was reported late](bug-348-restore-loses-late-reported-trade.md) |
| 349 | [the first statement repeated a bust of release 0.2](bug-349-statement-repeats-amendment-of-second-release.md) |
| 351 | [the first statement repeated an amendment that an earlier release's import included](bug-351-statement-repeats-imported-bust.md) |
| 352 | [an export did not mark a book that was unreconciled or half replaced](bug-352-export-of-unreconciled-book.md) |
| 361 | [`compareAndSetClusterValue` returned true without a commit](bug-361-cluster-value-set-without-commit.md) |
| 362 | [A backlog of futures refused every session of its process](bug-362-backlog-starves-session.md) |
| 363 | [After an abandoned restore, a join never timed out](bug-363-expiry-marks-count-as-restore.md) |
| 364 | [Slow calls still expired in flight](bug-364-slow-calls-fill-window.md) |
| 365 | [An `Error` of a close hook ended the member without a handover](bug-365-close-hook-error.md) |
| 371 | [one closing leg makes any order closing](bug-371-closing-leg-exempts-own-instrument.md) |
| 372 | [the trade processor keeps no account of legs](bug-372-trade-processor-ignores-legs.md) |
| 373 | [after the fix of 204, a spread's first undeclared leg halted its book](bug-373-first-undeclared-leg-halts.md) |
| 374 | [After an upgrade, the firm's limit and halt missed new books until somebody ran `limits`](bug-374-upgrade-leaves-guard-unset.md) |
| 376 | [an export omitted a desk without books, and that a book is detached](bug-376-export-omits-controls.md) |
| 377 | [A delayed tick with a `markTime` counted as fresh](bug-377-delayed-timed-tick-looks-new.md) |
| 378 | [a large rise of a cheap instrument makes the firm refuse orders](bug-378-cheap-tick-refuses-firm.md) |
| 379 | [a live allowance blocks a closing spread for good](bug-379-allowance-blocks-closing-spread.md) |
| 380 | [an allowance continues while its book's source is down](bug-380-allowance-outlives-dead-source.md) |
| 381 | [importing an export gave a mark to a position that had never had one](bug-381-export-clears-unmarked-position.md) |
| 382 | [a full row memory rejects rising ticks in a book with an allowance](bug-382-full-memory-rejects-rising-tick.md) |
| 383 | [two fixes missed the books of release 0.4](bug-383-stored-book-lacks-new-flags.md) |
| 391 | [A statement's bust reversed another trade or quantity (391, 393, 399)](bug-391-amendment-resolves-to-other-trade.md) |
| 392 | [a live correction overrode a newer one that a statement listed under another id](bug-392-amendment-ids-differ-in-statement.md) |
| 394 | [a bust that named an unknown correction was booked twice](bug-394-bust-of-correction-booked-twice.md) |
| 395 | [the fix of bug 230 missed four kinds of total](bug-395-total-rows-still-load.md) |
| 396 | [a plain import dropped a trade of the second after its file was written](bug-396-trade-after-file-time.md) |
| 397 | [a correction under another id blocked its book](bug-397-correction-under-other-id-blocks-book.md) |
| 398 | [the fix of 204 added fills that the position file included](bug-398-earlier-trade-with-reused-order-id.md) |
| 400 | [an unknown spelling of a hundredth took the rate of its whole currency](bug-400-unknown-minor-unit.md) |
| 401 | [an import added a fill whose time was an hour ahead](bug-401-future-time-doubles-fill.md) |
| 420 | [a pause of the gateway ended a healthy session](bug-420-pause-ends-healthy-session.md) |
| 421 | [a logon during a slow disconnection left the session stuck](bug-421-logon-during-disconnection.md) |
| 450 | [Every cluster state was sent again, twice for each member](bug-450-state-repairs.md) |
| 451 | [The members of a starved host were marked down and up every few seconds](bug-451-starved-members-flap.md) |
| 460 | [A paused writer did not count its own expiry](bug-460-paused-writer-misses-expiry.md) |
| 461 | [A host that woke from a pause took all its links for cut](bug-461-waking-host-reroutes.md) |
| 470 | [the lag of a reply doubled a fill that the file included](bug-470-reply-lag-doubles-fill.md) |
| 472 | [drop copies kept a long statement from completing](bug-472-drop-copies-starve-statement.md) |
| 480 | [A round trip of 200 ms stopped every update](bug-480-lease-below-round-trip.md) |
| 481 | [The runner called a run clean in which nothing was acknowledged](bug-481-runner-hides-outages.md) |
| 500 | [With a short `update_timeout`, one overload never ended](bug-500-backlog-limit-below-round-trip.md) |
| 501 | [A primary alternated between two backups that it could not reach](bug-501-unreachable-spares-alternate.md) |
| 540 | [Release 0.4 opened the data of 0.5, and booked a resent fill twice](bug-540-previous-release-opens-later-data.md) |
| 526, 527 | [A spread's summary freed legs that were not booked](bug-526-corrected-summary-frees-legs.md) |
| 541 | [An import subtracted a bust without a time twice](bug-541-untimed-bust-subtracted-twice.md) |
| 542 | [The import of an export doubled the fills of its first moments](bug-542-export-time-doubles-fills.md) |
| 543, 544 | [A priced total became a position, and a short became a long](bug-543-priced-total-row.md) |
| 548 | [A repeated `import --overwrite --as-of now` dropped a fill](bug-548-repeated-overwrite-drops-fill.md) |
| 549 | [The steps after a restore booked a fill twice](bug-549-restore-steps-double-fill.md) |
| O13 | [A second archive took records from the first](bug-o13-second-archive.md) |
| O14 | [Bugs O14, O31 and O45: limits that have no fix](bug-o14-o31-o45-without-fix.md) |
| O20 | [A book that was lost entirely counted as new](bug-o20-lost-book-counts-as-new.md) |
| O21 | [an import after an upgrade misses an undated fill that equals a correction](bug-o21-unlogged-fill-equals-correction.md) |
| O22 | [O22: a cutoff before expired executions went unnoticed](bug-o22-cutoff-before-expired-executions.md) |
| O23 | [O23: an execution between a file's production and its plain import was ignored](bug-o23-execution-between-file-and-import.md) |
| O24 | [a fill was dropped if the venue's clock was behind a cutoff](bug-o24-venue-clock-behind-cutoff.md) |
| O25 | [Other processes traded for 20 s after a gateway had died](bug-o25-orders-beside-dead-gateway.md) |
| O27 | [a statement could have only some of the amendments of a spread's legs](bug-o27-statement-between-leg-amendments.md) |
| O28 | [An upgraded book did not wait for a gateway without open orders](bug-o28-upgraded-book-forgets-gateway.md) |
| O30 | [a reused execution id with an equal quantity passed for a duplicate](bug-o30-execution-id-reused-by-caller.md) |
| O32 | [`RESERVE` ignores the exposure of a book without orders](bug-o32-reserve-ignores-exposure.md) |
| O33 | [The firm's limit and halt missed `RESERVE_ORDER` in an unlisted or a later book](bug-o33-unlisted-book-escapes-firm.md) |
| O34 | [The firm's halt missed the unlisted books of an unavailable partition](bug-o34-firm-halt-misses-unavailable-books.md) |
| O35 | [an allowance continues after a breach in another book](bug-o35-stale-partition-hides-breach.md) |
| O36 | [an allowance accepts a repeated order id](bug-o36-duplicate-id-through-allowance.md) |
| O37 | [`allowances --release` frees the cover of working orders](bug-o37-release-frees-working-orders.md) |
| O38 | [a position without a mark hides its value](bug-o38-position-without-mark.md) |
| O39 | [O39: importing an export renewed its marks](bug-o39-export-renews-marks.md) |
| O40 | [O40: a file without totals is cut, or has a scale that it does not state](bug-o40-undetectable-damage.md) |
| O41 | [O41: a completed name could not get another cutoff](bug-o41-overwrite-keeps-cutoff.md) |
| O42 | [O42: a plain import kept a tick that preceded its file](bug-o42-import-keeps-older-tick.md) |
| O43 | [O43: an upgraded backup passed for the cluster of an export](bug-o43-checksum-of-upgraded-backup.md) |
| O44 | [O44: an import ignored the limits and halts of an export](bug-o44-limits-file-of-export.md) |
| O49 | [A setter on a row of `forEachRow` wrote nothing](bug-o49-setter-of-listed-row.md) |
| O79 | [A dead holder's allowance stays held until an operator releases it](bug-o79-dead-holder-keeps-allowance.md) |
| O54 | [The HTTP reader served every local user of a cluster with a secret](bug-o54-http-without-token.md) |
| 521 | [A gateway saw no lag while its backlog was in its socket](bug-521-backlog-in-socket.md) |
| 522, 523 | [A long statement suspended the session's other books](bug-522-long-statement-suspends-other-books.md) |
| 524 | [A cancellation was confirmed on a connection without a Logon](bug-524-cancellation-without-logon.md) |
| 560 | [Tests failed when their JVM paused](bug-560-tests-fail-after-pauses.md) |
| 600 | [A host with a wrong MTU was removed, because its heartbeats were too long](bug-600-long-heartbeats-exceed-mtu.md) |
| 601 | [A slow host delays the others' updates for over 500 ms](bug-601-slow-host-exceeds-bound.md) |
| 610 | [The pauses of a member with a private copy stalled its host](bug-290-private-copy-stale.md) |
| 611 | [A client that joined an owner's cgroup made the owner full](bug-611-joiner-lowers-owner-limit.md) |
| O134 to O154 | [The tests that release 0.4 had loosened](loosened-tests-of-0.4.md) |
|  | [One error ended the maintenance of every allowance of a process](bug-new-allowance-thread-ends.md) |
|  | [Late writers make their host import its copy again](bug-late-writers-start-imports.md) |
|  | [`OrderStateMatrixTest` failed once under load](bug-new-order-state-matrix-failure.md) |
|  | [Leads after the work on speed](leads-after-speed-work.md) |
| 545 | [An export omitted the firm's halt of a later book](bug-545-export-omits-firm-halt.md) |
| 546 | [Importing an export undid a later tick of 0](bug-546-export-revives-invalid-mark.md) |
| 552 | [An overwrite relaxed a halt, and a failed export deleted the limits file](bug-552-export-and-import-weaken-controls.md) |
| 620 | [An overwrite with an old export renewed its FX rate](bug-620-overwrite-renews-old-fx-rate.md) |
| 621 | [An export ignored the orders that an allowance covers](bug-621-export-ignores-allowance.md) |
| 622 | [A row that was commented out with `#` was imported](bug-622-comment-row-is-imported.md) |
| 623 | [`--derive-prices` gave a future no exposure](bug-623-derived-price-of-zero.md) |
| 624 | [Two `audit` processes ran on copies of one archive](bug-624-two-audits-on-copies.md) |
| 625 | [Resuming the firm cleared a 0.4 book's own halt that starts with `firm: `](bug-625-own-halt-with-firm-prefix.md) |
| 640 | [Four kinds of priced total were still loaded](bug-640-priced-subtotals-load.md) |
| 643 | [An export's end ignored a venue's clock that was ahead](bug-643-export-end-ignores-venue-clock.md) |
| 645 | [An edited export doubled a fill of its first seconds](bug-645-edited-export-doubles-fill.md) |
| 740, 760 | [A halted book was exported as reconciled](bug-740-halt-hides-unreconciled-book.md) |
| 741, 821, 823 | [A repeated import after a restore reset a lowered limit](bug-741-reload-resets-limit.md) |
| 742, 862 | [A refused import fixed `now` for its later runs](bug-548-repeated-overwrite-drops-fill.md) |
| 743, 860 | [A cluster's own export gives a cutoff to a position with only ticks](bug-743-own-export-sets-cutoff.md) |
| 822 | [Another cluster took the export of a flat book for its own](bug-822-flat-export-counts-as-own.md) |
| 824 | [The checks of subtotals and profits refused ordinary files](bug-230-total-row-as-cash.md#subtotals-with-a-quantity-and-a-price) |
| 820 | [An import did not halt a book that another halt bound](bug-820-halt-hides-lost-orders.md) |
| 744, 861 | [A priced total of unsigned short quantities was loaded](bug-230-total-row-as-cash.md#subtotals-with-a-quantity-and-a-price) |
| 570 | [A copy's writer that lagged was never replaced](bug-570-lagging-writer.md) |
| 571 | [A full row memory rejected the fills of granted orders](bug-571-full-memory-rejects-granted-fills.md) |
| 660 | [A close beside one crash ended as `CLOSED`, although the cluster needed that directory](bug-660-close-beside-crash.md) |
| 680 | [After a bust of a whole trade, legs before their summary left the book unreconciled](bug-526-corrected-summary-frees-legs.md) |
| 681 | [The legs that a statement had booked completed a later summary](bug-526-corrected-summary-frees-legs.md) |
| 682 | [One leg that was booked again completed the next trade](bug-526-corrected-summary-frees-legs.md) |
| 710 | [A future failed with `OutOfMemoryError` instead of an outcome](bug-710-future-fails-on-full-heap.md) |
| 720 to 722, 800, 803, 805, 863, 864 | [Surplus legs completed every later summary](bug-720-surplus-legs-after-leading-summary.md) |
| 700 | [`getMinExpiredAgeMs` exceeded the age of an expired row](bug-700-min-expired-age.md) |
| 711 | [A leaving writer failed when its successor paused](bug-711-leaving-writer-fails.md) |
| 723, 807 | [A backlog of reports kept a confirmed cancellation from the venue](bug-723-backlog-blocks-cancellation.md) |
| 724 to 726, 802 | [Reports waited in a library's buffer, where no lag showed](bug-724-reports-wait-in-library-buffers.md) |
| 727, 801, 804 | [A busy spread keeps its book unreconciled](bug-727-busy-spread-postpones-statement.md) |
| 806 | [A statement shows a spread's fill before its legs exist](bug-806-statement-precedes-legs-of-lost-summary.md) |
| O100 | [A writer's pause during a shortage of CPU time](bug-o100-writer-pause-during-shortage.md) |
| O86 | [A deletion of the copies' files left a host with two leaders](bug-o86-deleted-copy-files.md) |
|  | [The test of the row limit passed only with some seeds](bug-new-row-limit-test-depends-on-seed.md) |
|  | [A kill test blocked its gateway on a full pipe](bug-new-kill-test-fills-pipe.md) |
|  | [The repetition of an interrupted import left its books halted](bug-new-repeated-import-leaves-halt.md) |
|  | [Admitted losses and wrong answers of the core](bug-o-core-without-fix.md) |
|  | [A summary stayed reserved if its legs had preceded its order](bug-summary-after-its-legs-stays-reserved.md) |
|  | [Second reading of the tests that changed for 0.5](second-reading-of-0.5-tests.md) |
|  | [Second reading of the tests that changed with the speed work](second-reading-of-speed-tests.md) |
|  | [Second reading of the tests that changed after the speed work](second-reading-of-late-0.5-tests.md) |
|  | [Leads from testing the core](leads-of-core-testing.md) |
|  | [Leads from the last testing of 0.5](leads-of-final-testing.md) |
| O107 | [Slow disks made elections take many rounds, and primary roles did not return](bug-o107-slow-disks-delay-elections.md) |
| O118, O119 | [`status` and `stop` disagreed about a failed member](bug-o119-stop-after-killed-client.md) |
|  | [Admitted outages of membership and recovery](outages-of-membership.md) |
