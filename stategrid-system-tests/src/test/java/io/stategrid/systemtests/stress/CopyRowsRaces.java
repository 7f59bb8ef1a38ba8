package io.stategrid.systemtests.stress;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;
import org.openjdk.jcstress.infra.results.I_Result;

/**
 * jcstress tests of a reader that races with the writer of a copy. A result is the version that was
 * read, 0 for absent, -1 for no answer, or -2 for a torn row. An arbiter frees the copy.
 */
public final class CopyRowsRaces {
  private static final long NEWEST = Long.MAX_VALUE;

  /** This many rows fill the first segment. */
  private static final int FULL_ROW_COUNT = 7;

  private CopyRowsRaces() {}

  /** Two reads of the newest version overlap two writes. */
  @JCStressTest
  @Outcome(
      id = {"1, 1", "1, 2", "1, 3", "2, 2", "2, 3", "3, 3"},
      expect = ACCEPTABLE,
      desc = "Whole versions, in order")
  @Outcome(expect = FORBIDDEN, desc = "Torn, absent, refused or backwards")
  @State
  public static class Overwrite {
    private final RacedCopy copy = new RacedCopy(1);

    @Actor
    public void writeRow() {
      copy.write(0, 2, 48);
      copy.write(0, 3, 48);
    }

    @Actor
    public void readRow(II_Result result) {
      result.r1 = copy.read(0, NEWEST);
      result.r2 = copy.read(0, NEWEST);
    }

    @Arbiter
    public void closeCopy() {
      copy.close();
    }
  }

  /** A read at an older time overlaps writes that move the value to a block and delete it. */
  @JCStressTest
  @Outcome(id = "1", expect = ACCEPTABLE, desc = "The version at the read time")
  @Outcome(expect = FORBIDDEN, desc = "An unreleased version, or no version")
  @State
  public static class UnreleasedResize {
    private final RacedCopy copy = new RacedCopy(1);

    @Actor
    public void writeRow() {
      copy.write(0, 2, 96);
      copy.write(0, 3, RacedCopy.DELETE);
    }

    @Actor
    public void readRow(I_Result result) {
      result.r1 = copy.read(0, 1);
    }

    @Arbiter
    public void closeCopy() {
      copy.close();
    }
  }

  /** An insert replaces the full segment, and a block reuses its memory. */
  @JCStressTest
  @Outcome(
      id = {"0, 1", "2, 1", "3, 1"},
      expect = ACCEPTABLE,
      desc = "The new row may be present; the old row is")
  @Outcome(expect = FORBIDDEN, desc = "A lost or torn row")
  @State
  public static class Growth {
    private final RacedCopy copy = new RacedCopy(FULL_ROW_COUNT);

    @Actor
    public void writeRow() {
      copy.write(7, 2, 48);
      copy.write(7, 3, 736);
    }

    @Actor
    public void readRow(II_Result result) {
      result.r1 = copy.read(7, NEWEST);
      result.r2 = copy.read(0, NEWEST);
    }

    @Arbiter
    public void closeCopy() {
      copy.close();
    }
  }

  /** A released update and a released insert move from the overlay to a new segment. */
  @JCStressTest
  @Outcome(id = "2, 2", expect = ACCEPTABLE, desc = "The versions at the read time")
  @Outcome(expect = FORBIDDEN, desc = "A missed, unreleased or torn write")
  @State
  public static class Promotion {
    private final RacedCopy copy = new RacedCopy(FULL_ROW_COUNT).useOverlay();

    public Promotion() {
      copy.write(0, 2, 48);
      copy.write(7, 2, 48);
      copy.write(0, 3, 48);
    }

    @Actor
    public void promoteWrites() {
      copy.promoteAll();
    }

    @Actor
    public void readRow(II_Result result) {
      result.r1 = copy.read(0, 2);
      result.r2 = copy.read(7, 2);
    }

    @Arbiter
    public void closeCopy() {
      copy.close();
    }
  }

  /** Two reads of the newest version overlap two writes that pass through the overlay. */
  @JCStressTest
  @Outcome(
      id = {"1, 1", "1, 2", "1, 3", "2, 2", "2, 3", "3, 3"},
      expect = ACCEPTABLE,
      desc = "Whole versions, in order")
  @Outcome(expect = FORBIDDEN, desc = "Torn, absent, refused or backwards")
  @State
  public static class OverlayAppend {
    private final RacedCopy copy = new RacedCopy(1).useOverlay();

    @Actor
    public void writeRow() {
      copy.write(0, 2, 48);
      copy.promoteAll();
      copy.write(0, 3, 48);
    }

    @Actor
    public void readRow(II_Result result) {
      result.r1 = copy.read(0, NEWEST);
      result.r2 = copy.read(0, NEWEST);
    }

    @Arbiter
    public void closeCopy() {
      copy.close();
    }
  }

  /** A read from before a delete overlaps the purge of its tombstone and a new insert. */
  @JCStressTest
  @Outcome(
      id = {"1", "-1"},
      expect = ACCEPTABLE,
      desc = "The version at the read time, or no answer")
  @Outcome(expect = FORBIDDEN, desc = "Wrongly absent, or a later version")
  @State
  public static class Purge {
    private final RacedCopy copy = new RacedCopy(1);

    @Actor
    public void writeRow() {
      copy.write(0, 2, RacedCopy.DELETE);
      copy.purgeTombstones(2);
      copy.write(0, 3, 48);
    }

    @Actor
    public void readRow(I_Result result) {
      result.r1 = copy.read(0, 1);
    }

    @Arbiter
    public void closeCopy() {
      copy.close();
    }
  }

  /** The copy is closed, and another one stores the same key in its memory. */
  @JCStressTest
  @Outcome(
      id = {"1", "-1"},
      expect = ACCEPTABLE,
      desc = "The row, or no answer")
  @Outcome(expect = FORBIDDEN, desc = "Wrongly absent, or the other copy's row")
  @State
  public static class Close {
    private final RacedCopy copy = new RacedCopy(1);
    private final RacedCopy successor = new RacedCopy(0);

    @Actor
    public void reuseMemory() {
      copy.close();
      successor.write(0, 2, 48);
      successor.close();
    }

    @Actor
    public void readRow(I_Result result) {
      result.r1 = copy.read(0, NEWEST);
    }
  }
}
