"""Exhaustive model of a replica's load: fuzzy snapshots, patches, and chunks from another member.

Two keys, puts and deletes. The chunk source's log and the replica's old log are any branches of the
primary's. Chunks are written at any points of the source's log, and the replay is interleaved in any
way. Invariant: a completed replica equals the primary's log at its index, and is no worse than before.
Not modelled: expiry marks, the caller table, the disk. Each mutation must find a counterexample.
"""
import itertools
import sys

KEYS = "ab"
OPERATIONS = [(key, is_put) for key in KEYS for is_put in (True, False)]


def extend_log(log, epoch, max_count):
    """Yields log with up to max_count further entries. An entry is (epoch, key, is_put)."""
    for count in range(max_count + 1):
        for operations in itertools.product(OPERATIONS, repeat=count):
            yield log + tuple((epoch, *operation) for operation in operations)


def apply_entry(rows, log, index):
    epoch, key, is_put = log[index]
    if key is not None:
        rows[key] = (epoch, index) if is_put else None


def compute_rows(log, length):
    rows = dict.fromkeys(KEYS)
    for index in range(length):
        apply_entry(rows, log, index)
    return rows


def get_epoch(log, length):
    return log[length - 1][0] if length else 0


def run_loads(source, primary, start, keys, mutation, is_ahead=False):
    """Yields (rows, index, deleted keys) at each completion. Each key is one chunk.

    With is_ahead, as in a whole replica, entries may precede older chunks.
    """
    for as_of in itertools.combinations_with_replacement(range(start, len(source) + 1), len(keys)):
        if source is not primary and get_epoch(source, as_of[-1]) != 2 and mutation != "any_source_epoch":
            continue
        limits = [len(primary) if is_ahead or mutation == "no_apply_limit" else index for index in as_of[:-1]]
        for targets in itertools.product(*[range(start, min(limit, len(primary)) + 1) for limit in limits]):
            for end in range(max((as_of[-1], *targets)), len(primary) + 1):
                if end > start and get_epoch(source, start) != get_epoch(primary, start):
                    continue  # The entries do not continue the snapshot's start position.
                last_epoch = get_epoch(primary if end > start else source, end)
                if source is not primary and last_epoch != 2 and mutation != "any_source_epoch":
                    continue
                rows, index, deleted, pending = dict.fromkeys(KEYS), start, set(), []
                for key, key_as_of, target in zip(keys, as_of, (*targets, end)):
                    row = compute_rows(source, key_as_of)[key]
                    is_older = row and rows[key] and rows[key][1] > row[1]
                    if row and not (is_ahead and is_older and mutation != "replace_newer_rows"):
                        rows[key] = row
                    while is_ahead and pending and (key == keys[-1] or pending[0] < key_as_of):
                        deleted_key = primary[pending[0]][1]
                        if rows[deleted_key] and rows[deleted_key][1] < pending[0]:
                            rows[deleted_key] = None
                        del pending[0]
                    while index < target:
                        apply_entry(rows, primary, index)
                        deleted |= set() if primary[index][2] else {primary[index][1]}
                        if primary[index][1] and not primary[index][2] and mutation != "no_repeated_deletes":
                            pending.append(index)
                        index += 1
                yield rows, index, deleted - {None}


def check_model(mutation):
    """Returns (case count, counterexample or None)."""
    count = 0
    for common in extend_log((), 1, 2):
        for primary in extend_log(common + ((2, None, False),), 2, 2):
            branches = list(extend_log(common, 1, 2))
            lagging = [primary[:length] for length in range(len(primary))]
            for source in [primary, *branches, *lagging]:
                for start in range(len(source) + 1):
                    for rows, index, _ in itertools.chain(*(run_loads(source, primary, start, KEYS, mutation, is_ahead) for is_ahead in (False, True))):
                        count += 1
                        if rows != compute_rows(primary, index) or (source is not primary and index <= len(common)):
                            return count, ("snapshot", source, primary, start, index)
            for old in branches:
                keys = sorted({entry[1] for entry in old[len(common):]})
                loads = run_loads(primary, primary, len(common), keys, mutation) if keys else ()
                for patch, index, deleted in loads:
                    count += 1
                    rows = compute_rows(old, len(old))
                    rows.update(dict.fromkeys(() if mutation == "keep_tail_rows" else keys))
                    rows.update(dict.fromkeys(() if mutation == "keep_deleted_rows" else deleted))
                    rows.update({key: value for key, value in patch.items() if value})
                    if rows != compute_rows(primary, index):
                        return count, ("patch", old, primary, index)
    return count, None


is_correct = True
for name in (None, "no_apply_limit", "any_source_epoch", "keep_tail_rows", "keep_deleted_rows", "replace_newer_rows", "no_repeated_deletes"):
    case_count, counterexample = check_model(name)
    print(name or "rules as built", case_count, counterexample or "holds")
    is_correct &= (counterexample is None) == (name is None)
sys.exit(0 if is_correct else 1)
