package io.stategrid.scenario.worker;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.TerminationCause;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.risk.RiskModel;
import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.fault.FaultPlan;
import io.stategrid.scenario.fault.IoFaults;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.injection.FaultInjector;
import io.stategrid.scenario.order.HaltOperator;
import io.stategrid.scenario.order.OrderLoad;
import io.stategrid.scenario.report.MetricsRecorder;
import io.stategrid.scenario.report.ProcessSampler;
import io.stategrid.scenario.report.Timeline;
import io.stategrid.scenario.worker.Event.Stage;
import io.stategrid.scenario.workload.ArrivalSchedule;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.scenario.workload.LightTrading;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The main class of a worker process. The main thread joins the grid and executes the launcher's
 * long commands in order; a control thread executes the others at once.
 */
public final class Worker {
  private static final System.Logger LOGGER = System.getLogger(Worker.class.getName());

  private static final int FAILURE_EXIT_CODE = 2;

  /** A session holds this much of the peak rate, so that a failover causes no back pressure. */
  private static final long IN_FLIGHT_WINDOW_NS = 1_000_000_000L;

  private static final int MIN_UPDATES_IN_FLIGHT = 4096;

  /** The time between the light trading and the first phase, for its last calls to end. */
  private static final long LIGHT_TRADING_DRAIN_NS = 800_000_000;

  private final ControlChannel channel;
  private final WorkerSpec spec;
  private final Scenario scenario;
  private final FaultPlan plan;
  private final DataSet dataSet;
  private final RiskModel model;
  private final GridConfig config;

  private final FaultInjector faultInjector;
  private final BlockingQueue<Command> longCommands = new LinkedBlockingQueue<>();
  private volatile @Nullable Reporter reporter;
  private volatile boolean isStopRequested;
  private final CompletableFuture<Grid> joinedGrid = new CompletableFuture<>();
  private final HaltOperator haltOperator;
  private @Nullable OrderLoad orders;

  private Worker(ControlChannel channel, WorkerSpec spec) {
    this.channel = channel;
    this.spec = spec;
    scenario = spec.scenario();
    plan = new FaultPlan(scenario);
    dataSet = new DataSet(scenario);
    GridConfig.Builder builder = WorkerSpec.createConfigBuilder(spec.gridSettings());
    model = new RiskModel();
    config = model.registerWith(builder).addTable(Reporter.MARKERS).build();
    faultInjector = new FaultInjector(spec.clockOffsetNs());
    haltOperator = new HaltOperator(joinedGrid, Path.of(spec.historyRingDirectory()));
    applyIoFaults(spec.ioFaults());
  }

  /** Runs a worker; the only argument is the path of the launcher's control socket. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Signals.requestKillOnParentExit();
    System.setProperty("java.util.logging.SimpleFormatter.format", "%1$tT.%1$tL %4$s %5$s%6$s%n");
    ControlChannel channel =
        new ControlChannel(SocketChannel.open(UnixDomainSocketAddress.of(arguments[0])));
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      LOGGER.log(Level.ERROR, "thread " + thread.getName() + " failed", error);
      channel.send(new Event.Failed(error.toString(), false));
      Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
    });
    new Worker(channel, channel.receive(WorkerSpec.class)).runUntilStopped();
    System.exit(0);
  }

  /** Returns the phases of a scenario whose first one starts at a {@link System#nanoTime}. */
  public static Timeline createTimeline(Scenario scenario, long startNs) {
    return new Timeline(
        startNs,
        scenario.phases().stream()
            .map(phase -> new Timeline.Phase(phase.durationNs(), phase.isWarmup()))
            .toList());
  }

  private void runUntilStopped() throws InterruptedException {
    Thread.ofPlatform().name("control").daemon().start(this::receiveCommands);
    try (HistoryRecorder history = openHistory("process")) {
      EmbeddedGrid grid;
      try {
        grid = startMember();
        if (!spec.isRejoining()) {
          grid.requestCreation();
        }

        grid.awaitReady();
      } catch (GridException e) {
        LOGGER.log(Level.ERROR, "cannot join the cluster", e);
        if (spec.isRejoining()) {
          history.recordUnavailable(0);
        }
        channel.send(new Event.Failed(String.valueOf(e.getMessage()), spec.isRejoining()));
        return;
      }
      joinedGrid.complete(grid);
      try (OrderLoad orderLoad = scenario.hasOrders() ? openOrderLoad(grid) : null) {
        orders = orderLoad;
        if (executeCommands(createCaller(grid, history))) {
          leaveCluster(grid);
        }
      }
    }
  }

  private EmbeddedGrid startMember() {
    return EmbeddedGrid.start(config, faultInjector.wrapPlatform(Platforms.openNative(config)));
  }

  /** After a failed handover, it does what the member's error asks of an operator, once. */
  private void leaveCluster(Grid grid) {
    grid.close();
    if (grid.getTermination().join() == TerminationCause.FAILED) {
      LOGGER.log(Level.WARNING, "the leave has failed; the member starts and leaves again");
      try (EmbeddedGrid restarted = startMember()) {
        restarted.awaitReady();
      }
    }
  }

  /** Returns whether the launcher asked for a graceful leave. */
  private boolean executeCommands(Caller caller) throws InterruptedException {
    int hotBook = dataSet.getBook(dataSet.getHotPosition(0));
    Reporter newReporter = new Reporter(spec, caller.grid(), channel, hotBook);
    reporter = newReporter;
    newReporter.logStatistics("the join"); // Also links that code before the load starts.
    Observers.startRequested(caller.grid(), hotBook);
    Stage stage = Stage.JOINED;
    while (true) {
      LOGGER.log(Level.INFO, "Reached stage " + stage);
      channel.send(new Event.StageReached(stage));
      switch (longCommands.take()) {
        case Command.LoadData() -> {
          new DataLoader(caller.grid(), scenario, dataSet, spec.processIndex()).loadShare();
          if (orders != null) {
            orders.createDesks();
          }
          stage = Stage.LOADED;
        }
        case Command.RunLoad(long startNs) -> {
          runLoad(caller, newReporter, startNs);
          stage = Stage.DRAINED;
        }
        case Command.RunFinalCheck(boolean isAuditor) -> {
          if (isAuditor && orders != null) {
            orders.auditBooks(spec.machineProcessCount() >= scenario.topology().getProcessCount());
          }
          new FinalCheck(caller, isAuditor).runCheck();
          stage = Stage.CHECKED;
        }
        case Command command -> {
          newReporter.logStatistics("the stop");
          return ((Command.Stop) command).isGraceful();
        }
      }
    }
  }

  private void runLoad(Caller caller, Reporter loadReporter, long startNs)
      throws InterruptedException {
    for (FaultPlan.Occurrence occurrence : plan.getOccurrences()) {
      caller.history().addFaultWindow(startNs + occurrence.startNs(), startNs + occurrence.endNs());
    }
    try (ReaderThreads readers = new ReaderThreads(spec, caller, config.getMaxForwardedReads())) {
      LoadLoop lightLoop = runLightTrading(caller, readers, startNs);
      CallCounts counts = new CallCounts();
      loadReporter.scheduleLoadReports(startNs, counts);
      GarbageProducer.startThread(scenario, startNs);
      runPhases(
          scenario, Path.of(spec.metricsDirectory()), caller, readers, counts, startNs, lightLoop);
    }
  }

  /** Runs the light trading unless this worker started later, and returns its loop. */
  private @Nullable LoadLoop runLightTrading(
      Caller caller, ReaderThreads readers, long firstPhaseStartNs) throws InterruptedException {
    long leadNs = spec.lightTradingNs();
    long startNs = firstPhaseStartNs - leadNs - LIGHT_TRADING_DRAIN_NS;
    if (leadNs == 0 || spec.isRejoining()) {
      return null;
    }

    Scenario light = LightTrading.createScenario(scenario, leadNs);
    Path unusedMetrics = Path.of(spec.historyRingDirectory(), "light-trading-metrics");
    return runPhases(light, unusedMetrics, caller, readers, new CallCounts(), startNs, null);
  }

  private LoadLoop runPhases(
      Scenario load,
      Path metricsDirectory,
      Caller caller,
      ReaderThreads readers,
      CallCounts counts,
      long startNs,
      @Nullable LoadLoop previousLoop)
      throws InterruptedException {
    try (MetricsRecorder metrics =
        MetricsRecorder.open(
            metricsDirectory,
            spec.processIndex(),
            spec.incarnation(),
            createTimeline(load, startNs),
            new ProcessSampler(
                caller.grid()::getStatistics,
                Path.of(Objects.requireNonNull(spec.gridSettings().get("data_directory")))))) {
      LoadLoop loop = new LoadLoop(spec, load, caller, metrics, counts, readers, startNs);
      if (previousLoop != null) {
        loop.continueFrom(previousLoop);
      }
      readers.startLoad(load, metrics, counts, startNs, () -> isStopRequested);
      Thread blockingCaller =
          load.equals(scenario)
              ? BlockingCaller.startThread(
                  spec, caller.grid(), metrics, startNs, () -> isStopRequested)
              : null;
      Thread orderThread = orders == null ? null : orders.startThread(load, metrics, startNs);
      loop.runLoad(() -> isStopRequested);
      readers.awaitLoad();
      if (blockingCaller != null) {
        blockingCaller.join();
      }
      if (orderThread != null) {
        orderThread.join();
      }
      return loop;
    }
  }

  private void receiveCommands() {
    try {
      while (true) {
        Command command = channel.receive(Command.class);
        Reporter joinedReporter = reporter;
        switch (command) {
          case Command.SetIoFaults(IoFaults faults) -> applyIoFaults(faults);
          case Command.SetHalted(int index, boolean isHalted) ->
              haltOperator.setHalted(index, isHalted);
          case Command.SetObserver(boolean isObserver) when joinedReporter != null ->
              joinedReporter.setObserver(isObserver);
          case Command.ExchangeMarkers exchange when joinedReporter != null ->
              joinedReporter.exchangeMarkers(exchange);
          case Command.Stop _ when joinedReporter == null -> System.exit(0);
          default -> {
            isStopRequested = command instanceof Command.Stop;
            longCommands.add(command);
          }
        }
      }
    } catch (IOException e) {
      LOGGER.log(Level.ERROR, "the launcher has gone: " + e);
      Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
    }
  }

  private void applyIoFaults(IoFaults faults) {
    faultInjector.setBlockedPeers(
        getAddresses(faults.blockedSources()), getAddresses(faults.blockedTargets()));
    List<Integer> siblings = plan.getProcessesOnHost(plan.getHostIndex(spec.processIndex()));
    faultInjector.setRingsBlocked(
        !Collections.disjoint(siblings, faults.blockedSources()),
        !Collections.disjoint(siblings, faults.blockedTargets()));
    faultInjector.setLossRate(faults.lossRate());
    faultInjector.setDelay(Duration.ofNanos(faults.delayNs()));
    faultInjector.setBandwidth(faults.bitsPerSecond());
    faultInjector.setSyncDelay(Duration.ofNanos(faults.syncDelayNs()));
  }

  private List<InetSocketAddress> getAddresses(Set<Integer> processes) {
    return processes.stream().map(spec.addresses()::get).toList();
  }

  private OrderLoad openOrderLoad(Grid grid) {
    return new OrderLoad(
        new OrderLoad.Setup(
            scenario,
            dataSet,
            spec.processIndex(),
            spec.incarnation(),
            Path.of(spec.historyRingDirectory())),
        grid,
        model,
        openHistory("orders"),
        () -> isStopRequested);
  }

  private HistoryRecorder openHistory(String callerName) {
    HistoryRecorder history =
        HistoryRecorder.openFile(
            Path.of(spec.historyDirectory()),
            Path.of(spec.historyRingDirectory()),
            callerName + "-" + spec.processIndex() + "-" + spec.incarnation(),
            scenario.topology().getProcessCount(),
            dataSet);
    if (scenario.historySampling() > 1) {
      history.enableSampling(scenario.historySampling());
    }
    int hotKeyCount =
        scenario.phases().stream().map(Phase::hotKeys).mapToInt(List::size).max().orElseThrow();
    history.setHotPositions(IntStream.range(0, hotKeyCount).map(dataSet::getHotPosition).toArray());
    return history;
  }

  private Caller createCaller(Grid grid, HistoryRecorder history) {
    ArrivalSchedule schedule = ArrivalSchedule.createForUpdates(scenario, spec.processIndex());
    long peakCount =
        IntStream.range(0, scenario.phases().size())
            .mapToLong(scenario::getPhaseStartNs)
            .map(startNs ->
                schedule.countArrivals(startNs + IN_FLIGHT_WINDOW_NS)
                    - schedule.countArrivals(startNs))
            .max()
            .orElseThrow();
    int maxInFlight =
        Math.clamp(peakCount, MIN_UPDATES_IN_FLIGHT, HistoryRecorder.MAX_OPEN_UPDATES);
    return new Caller(
        grid,
        dataSet,
        history,
        new UpdateSubmitter(grid.openSession(maxInFlight), maxInFlight, history, dataSet, model),
        new ReadPool(() -> new Read(grid, history), config.getMaxForwardedReads()));
  }
}
