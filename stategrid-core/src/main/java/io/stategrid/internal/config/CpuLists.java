package io.stategrid.internal.config;

import static io.stategrid.internal.config.SettingParser.createError;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and checks lists of CPUs, which are written as for {@code taskset -c}. */
public final class CpuLists {
  private static final int MAX_CPU = 8191;
  private static final Pattern RANGE_PATTERN = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  private CpuLists() {}

  /** Returns the CPUs of a text such as {@code 2,4-7}, in ascending order. */
  public static List<Integer> parseCpus(String name, String text) {
    BitSet cpus = new BitSet();
    for (String item : SettingParser.parseList(text.replaceAll("\\s*-\\s*", "-"))) {
      Matcher range = RANGE_PATTERN.matcher(item);
      if (!range.matches()) {
        throw createError(name, text, "be a list of CPUs and ranges, such as 2,4-7");
      }
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (last < first) {
        throw createError(name, text, "have ascending ranges, such as 4-7");
      }
      cpus.set(first, last + 1);
    }
    return cpus.stream().boxed().toList();
  }

  public static void checkCpus(String name, List<Integer> cpus) {
    for (int cpu : cpus) {
      if (cpu < 0 || cpu > MAX_CPU) {
        throw createError(name, cpu, "be between 0 and " + MAX_CPU);
      }
    }
  }
}
