#!/usr/bin/env bash
# Checks overlay.pml with Spin, and exits with 1 if a result differs from the expected one.
set -euo pipefail
model=$(cd "$(dirname "$0")" && pwd)/overlay.pml
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT
exit_code=0
while read -r expected options; do
  read -ra defines <<<"$options"
  cp "$model" . && spin "${defines[@]/#/-D}" -a overlay.pml >/dev/null
  gcc -O2 -w -DSAFETY -DCOLLAPSE -DMEMLIM=6000 -o pan pan.c
  ./pan -E -n -w26 >pan.log || true
  if grep -q 'assertion violated' pan.log; then
    actual=$(spin "${defines[@]/#/-D}" -t -T -B overlay.pml | sed -n 's/^VIOLATION //p')
  elif grep -q 'errors: 0' pan.log && ! grep -qE 'too small|not completed|MEMLIM' pan.log; then
    actual=pass
  else
    actual=error
  fi
  [[ $actual == "$expected" ]] || exit_code=1
  printf '%-13s expected=%-13s states=%-10d %s\n' "$actual" "$expected" \
    "$(awk '/states, stored/ { printf "%d", $1 }' pan.log)" "$options"
done <<'CHECKS'
pass         GROWTH PURGE
pass         FAILOVER
pass         FAILOVER GROWTH PURGE ENTRY_LIMIT=2
pass         IMPORT GROWTH PURGE
witness      WITNESS FAILOVER
wrong_answer NO_OVERLAY_SEARCH
wrong_answer SLOT_BEFORE_OVERLAY
wrong_answer REMOVE_BEFORE_PROMOTION
wrong_answer BYPASS_NONEMPTY_QUEUE
wrong_answer NO_INTACT_CHECK
wrong_answer NO_PROMOTION_BEFORE_LAP
wrong_answer NO_VERSION_HINT FAILOVER
wrong_answer NO_PROMOTION_BEFORE_EARLIER_TIME FAILOVER
wrong_answer NO_STRUCTURE_CHECK GROWTH
wrong_answer NO_PURGE_MARK PURGE
wrong_answer NO_OVERLAY_SEARCH IMPORT
wrong_answer SLOT_BEFORE_OVERLAY IMPORT
CHECKS
exit "$exit_code"
