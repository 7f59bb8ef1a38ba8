/*
 * One partition of a copy: the overlay, the slots and the undo records, with one writer and one
 * reader. Each shared load or store whose order matters is a step of its own, so the writer can
 * pause or die anywhere. Memory is sequentially consistent; jcstress tests the fences.
 *
 * Entry v of the log writes or deletes key 0, which is read, or writes key 1. It is one group, whose link is v.
 * GROWTH replaces the segment, PURGE removes tombstones, FAILOVER starts an epoch with another
 * clock, and IMPORT replaces the reader with a successor. run.sh lists the mutants.
 */
#define CHECK(condition, message) if :: !(condition) -> printf(message); assert(false) :: else fi
#ifndef ENTRY_LIMIT
#define ENTRY_LIMIT 3
#endif
#define END_TIME 2
#define RING_LENGTH 2
#define NONE 9 /* above every time and version */

/* The log, as the specification. */
byte log_key[ENTRY_LIMIT + 1], log_release[ENTRY_LIMIT + 1];
bool log_is_delete[ENTRY_LIMIT + 1];

/* The view. */
byte view_id = 1, base_version, closed_time, applied_version;

/* The overlay. A group holds the version of its one record; the log has the other fields. */
byte group_version[RING_LENGTH], group_next[RING_LENGTH], ring_limit;
byte queue_link, queue_version = NONE, queue_release = NONE;

/* The slot of key 0 in each of two segments. A header is 0 without a slot, or else 2 + 2 * link + WRITING. */
byte header[2], slot_version[2], slot_value[2], segment, structure_version, purged_version;

/* The undo record with link v holds what version v has replaced. */
byte undo_version[ENTRY_LIMIT + 1], undo_link[ENTRY_LIMIT + 1];

#define LINK(h) ((h) / 2 - 1)
#define IS_VISIBLE(v) ((v) <= base || log_release[v] <= read_time)
#define ROW(v) ((v) == 0 || log_is_delete[v] -> 0 : (v))

inline write_read_slot(v) {
  d_step { slot = segment;
    if :: header[slot] == 0 -> slot_version[slot] = 0; slot_value[slot] = 0; header[slot] = 2 :: else fi };
  d_step { undo_version[v] = slot_version[slot]; undo_link[v] = LINK(header[slot]); header[slot] = 3 + 2 * v };
  slot_version[slot] = v;
  slot_value[slot] = v;
  d_step { header[slot] = 2 + 2 * v; slot = 0 }
}

inline write_slot(v) {
  if
  :: log_key[v] == 0 -> write_read_slot(v)
  :: else
  fi
}

inline set_first_group(link) {
  d_step { first_link = link; queue_link = first_link };
  queue_version = (first_link == 0 -> NONE : group_version[first_link % RING_LENGTH]);
  queue_release = (first_link == 0 -> NONE : log_release[group_version[first_link % RING_LENGTH]])
}

inline promote_group() {
  promoted = group_version[first_link % RING_LENGTH];
#ifdef REMOVE_BEFORE_PROMOTION
  set_first_group(group_next[first_link % RING_LENGTH]); write_slot(promoted);
#else
  write_slot(promoted); set_first_group(group_next[first_link % RING_LENGTH]);
#endif
  promoted = 0
}

active proctype run_writer() {
  byte version, min_release = 1, first_link, last_link, promoted, slot;
  do
  :: atomic { version < ENTRY_LIMIT && min_release <= END_TIME -> version++;
       if :: log_key[version] = 0 :: log_key[version] = 1 fi;
       if :: skip :: version > 1 && log_key[version] == 0 -> log_is_delete[version] = true fi;
       if :: skip :: min_release < END_TIME -> min_release++ fi;
       log_release[version] = min_release };
     if
#ifdef BYPASS_NONEMPTY_QUEUE
     :: write_slot(version)
#else
     :: first_link == 0 -> write_slot(version)
#endif
     :: true ->
        do
#ifndef NO_PROMOTION_BEFORE_LAP
        :: first_link != 0 && version - first_link >= RING_LENGTH -> promote_group()
#endif
#ifndef NO_PROMOTION_BEFORE_EARLIER_TIME
        :: first_link != 0 && log_release[version] < log_release[last_link] -> promote_group()
#endif
        :: else -> break
        od;
        ring_limit = version;
        d_step { group_version[version % RING_LENGTH] = version; group_next[version % RING_LENGTH] = 0 };
        if :: first_link == 0 -> set_first_group(version) :: else -> group_next[last_link % RING_LENGTH] = version fi;
        last_link = version
     fi;
     applied_version = version
  :: d_step { min_release <= END_TIME -> closed_time = min_release; min_release++ }
  :: first_link != 0 -> promote_group() /* at any time, early or late */
#ifdef GROWTH
  :: d_step { segment == 0 ->
       header[1] = header[0]; slot_version[1] = slot_version[0]; slot_value[1] = slot_value[0]; segment = 1 };
     structure_version++;
     d_step { header[0] = 0; slot_version[0] = 0; slot_value[0] = 0 }
#endif
#ifdef PURGE
  :: header[segment] != 0 && log_is_delete[slot_version[segment]] ->
#ifndef NO_PURGE_MARK
     purged_version = slot_version[segment];
#endif
     header[segment] = 0; structure_version++
#endif
#ifdef FAILOVER
  :: d_step { view_id == 1 && version > 0 -> view_id = 2; base_version = version; closed_time = 0; min_release = 1 }
#endif
  od
}

/* Sets found to the newest visible version of key 0 in the queue, or NONE; retries after a lap. */
inline search_queue() {
  first_link = queue_link;
  link = first_link;
  do
  :: d_step { link != 0 -> version = group_version[link % RING_LENGTH];
       if :: !IS_VISIBLE(version) -> link = 0 :: else -> found = (log_key[version] == 0 -> version : found) fi;
       version = 0 };
     link = (link != 0 && group_next[link % RING_LENGTH] > link -> group_next[link % RING_LENGTH] : 0)
  :: else -> break
  od;
#ifndef NO_INTACT_CHECK
  if :: first_link != 0 && ring_limit - first_link >= RING_LENGTH -> goto end_read :: else fi;
#endif
  first_link = 0
}

inline search_overlay() {
  if
#ifndef NO_OVERLAY_SEARCH
  :: queue_release <= read_time -> search_queue()
#endif
  :: else ->
     if
#if !defined(NO_OVERLAY_SEARCH) && !defined(NO_VERSION_HINT)
     :: queue_version <= base -> search_queue()
#endif
     :: else
     fi
  fi
}

/* Sets version to that of key 0 in its slot or undo chain. */
inline search_slot() {
  if
  :: header[slot] == 0 -> version = 0
  :: else ->
     first_header = header[slot];
     version = slot_version[slot];
     value = slot_value[slot];
     d_step { last_header = header[slot];
       if
       :: last_header == first_header && first_header % 2 == 0 && IS_VISIBLE(version) -> is_torn = value != version
       :: else -> link = (last_header == 0 -> 0 : LINK(last_header));
          do
          :: link == 0 -> version = NONE; break
          :: link != 0 && IS_VISIBLE(undo_version[link]) -> version = undo_version[link]; break
          :: else -> link = undo_link[link]
          od
       fi;
       first_header = 0; last_header = 0; value = 0; link = 0 }
  fi;
#ifndef NO_STRUCTURE_CHECK
  if :: structure_version != first_structure_version -> goto end_read :: else fi;
#endif
}

/* One attempt of a read, of a scan's row, or of an import's row. An attempt may have no answer. */
active proctype run_reader() {
  byte view, base, read_time, first_structure_version, slot, first_link, link, found = NONE;
  byte first_header, last_header, version, value, expected, start_version;
  bool is_torn;
  atomic { view = view_id; base = base_version; start_version = applied_version;
#ifdef IMPORT
    read_time = NONE
#else
    select(read_time : 0 .. END_TIME); if :: read_time > closed_time -> goto end_read :: else fi; start_version = 0
#endif
  };
  first_structure_version = structure_version;
  slot = segment;
#ifdef SLOT_BEFORE_OVERLAY
  search_slot(); value = version; search_overlay(); version = (found != NONE -> found : value);
#else
  search_overlay();
  if :: found != NONE -> version = found :: else -> search_slot() fi;
#endif
  if :: version == NONE || (version == 0 && !IS_VISIBLE(purged_version)) -> goto end_read :: else fi;
  d_step {
    for (link : 1 .. ENTRY_LIMIT) {
#ifdef IMPORT
      expected = (link <= start_version && log_key[link] == 0 -> link : expected)
#else
      expected = (log_release[link] != 0 && log_key[link] == 0 && IS_VISIBLE(link) -> link : expected)
#endif
    };
    if
    :: view == view_id ->
       CHECK(!is_torn, "VIOLATION torn\n");
#ifdef IMPORT
       /* The replay starts after start_version, so a later write of the key repairs any result. */
       for (link : 1 .. ENTRY_LIMIT) { value = (link > start_version && log_release[link] != 0 && log_key[link] == 0 -> NONE : value) };
       CHECK(version > start_version || ROW(version) == ROW(expected) || (value == NONE && version == 0), "VIOLATION wrong_answer\n")
#else
       CHECK(ROW(version) == ROW(expected), "VIOLATION wrong_answer\n");
#ifdef WITNESS
       CHECK(!(found != NONE && found > base && base > 0), "VIOLATION witness\n")
#endif
#endif
    :: else
    fi
  };
end_read:
  skip
}
