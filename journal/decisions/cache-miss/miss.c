// Separates the parts of one cache miss, in a shared mapping as long as the medium scenario's copy.
// Build: gcc -O2 -pthread miss.c -o miss. With any argument, the mapping keeps its 4 KiB pages.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

#define MAPPING_LENGTH (360L << 20)
#define ROUND_COUNT 101
#define PAGE_LENGTH 4096

static char *mapping;
static char *lines[1 << 16];
static int line_count;
static volatile int is_write_requested;

static double read_clock_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

static int compare_doubles(const void *left, const void *right) {
  return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

// Links count lines in random order, one in each stride bytes.
static void link_lines(int count, long stride) {
  line_count = count;
  for (int index = 0; index < count; index++) lines[index] = mapping + index * stride + random() % (stride / 64) * 64;
  for (int index = count - 1; index > 0; index--) {
    int other = random() % (index + 1);
    char *line = lines[index]; lines[index] = lines[other]; lines[other] = line;
  }
  for (int index = 0; index < count; index++) *(char **)lines[index] = lines[(index + 1) % count];
}

static double time_chain_ns(void) {
  double start_ns = read_clock_ns();
  char *line = lines[0];
  for (int index = 0; index < line_count; index++) line = *(char *volatile *)line;
  return (read_clock_ns() - start_ns) / line_count;
}

static void skip_step(void) {}
static void flush_lines(void) { for (int index = 0; index < line_count; index++) _mm_clflush(lines[index]); _mm_mfence(); }
static void sleep_one_cycle(void) { usleep(250); }
static void request_writes(void) { is_write_requested = 1; while (is_write_requested) _mm_pause(); }
static void load_random_lines(long count) { for (long index = 0; index < count; index++) *(volatile char *)(mapping + random() % MAPPING_LENGTH); }
static void evict_l2(void) { load_random_lines(30000); }
static void flush_and_evict_l2(void) { flush_lines(); evict_l2(); }
static void flush_and_sleep(void) { flush_lines(); sleep_one_cycle(); }

static void *run_writer(void *argument) {
  for (;;) {
    while (!is_write_requested) _mm_pause();
    for (int index = 0; index < line_count; index++) lines[index][8]++;
    is_write_requested = 0;
  }
}

static void print_median(const char *name, int count, long stride, void (*prepare_round)(void)) {
  double times_ns[ROUND_COUNT];
  link_lines(count, stride);
  for (int round = 0; round < ROUND_COUNT; round++) { time_chain_ns(); prepare_round(); times_ns[round] = time_chain_ns(); }
  qsort(times_ns, ROUND_COUNT, sizeof(double), compare_doubles);
  printf("%-28s lines=%-6d stride=%-8ld p10=%.0f p50=%.0f p90=%.0f ns\n", name, count, stride, times_ns[10], times_ns[50], times_ns[90]);
}

// Times dependent loads of new lines, after loads at the given distance from each (0 = none).
static void print_new_lines(const char *name, long distance) {
  double times_ns[ROUND_COUNT];
  for (int round = 0; round < ROUND_COUNT; round++) {
    for (int index = 0; index < 320; index++) lines[index] = mapping + random() % (MAPPING_LENGTH / 64) * 64 + 32;
    sleep_one_cycle();
    for (int index = 0; distance != 0 && index < 320; index++) *(volatile char *)((long)lines[index] ^ distance);
    _mm_mfence();
    double start_ns = read_clock_ns();
    long offset = 0;
    for (int index = 0; index < 320; index++) offset = *(volatile char *)(lines[index] + offset) - 1;
    times_ns[round] = (read_clock_ns() - start_ns) / 320;
  }
  qsort(times_ns, ROUND_COUNT, sizeof(double), compare_doubles);
  printf("%-57s p10=%.0f p50=%.0f p90=%.0f ns\n", name, times_ns[10], times_ns[50], times_ns[90]);
}

int main(int argc, char **argv) {
  int file = memfd_create("miss", 0);
  if (ftruncate(file, MAPPING_LENGTH)) return 1;
  mapping = mmap((void *)(1L << 40), MAPPING_LENGTH, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  memset(mapping, 1, MAPPING_LENGTH);
  if (argc == 1) printf("MADV_COLLAPSE=%d\n", madvise(mapping, MAPPING_LENGTH, 25));
  print_median("cached", 8192, 64, skip_step);
  print_median("cached", 2048, PAGE_LENGTH, skip_step);
  print_median("cached", 8192, PAGE_LENGTH, skip_step);
  print_median("cached", 8192, 8 * PAGE_LENGTH, skip_step);
  print_median("cached", 65536, 64, skip_step);
  print_median("cached", 65536, PAGE_LENGTH, skip_step);
  long strides[] = {PAGE_LENGTH / 4, 256 * PAGE_LENGTH};
  for (int index = 0; index < 2; index++) {
    print_median("cached", 320, strides[index], skip_step);
    print_median("flushed", 320, strides[index], flush_lines);
    print_median("after a sleep", 320, strides[index], sleep_one_cycle);
    print_median("flushed, after a sleep", 320, strides[index], flush_and_sleep);
    print_median("evicted from L2", 320, strides[index], evict_l2);
    print_median("flushed, L2 evicted", 320, strides[index], flush_and_evict_l2);
  }
  print_new_lines("new lines", 0);
  print_new_lines("new lines, after another 4 KiB page of their 2 MiB", 1 << 20);
  print_new_lines("new lines, after another 4 KiB page of their 32 KiB", 1 << 14);
  print_new_lines("new lines, after another line of their 4 KiB", 1 << 11);
  pthread_t writer;
  pthread_create(&writer, 0, run_writer, 0);
  print_median("written by another core", 320, 256 * PAGE_LENGTH, request_writes);
}
