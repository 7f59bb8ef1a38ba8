package io.stategrid.fix.ledger;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.fix.Order;
import io.stategrid.fix.OrderGateway;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import quickfix.ConfigError;
import quickfix.SessionSettings;

/**
 * A gateway in this JVM, whose kill is simulated just before or after one of its grid updates: the
 * socket closes, the grid receives no later update, and later writes to the store are undone.
 */
final class EmbeddedGateway implements GatewayDriver {
  /** The kill happens anyway if the traffic causes too few updates. */
  private static final long KILL_TIMEOUT_MS = 200;

  private final class KillableGrid implements InvocationHandler {
    private final CountDownLatch killLatch = new CountDownLatch(1);
    private final Map<Path, byte[]> storeAtKill = new HashMap<>();
    private long remainingStepCount = Long.MAX_VALUE;

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      boolean isUpdate = method.getName().matches("(update|put|delete).*");
      if (isUpdate) {
        countStep();
      }
      try {
        Object result = method.invoke(grid, arguments);
        if (isUpdate) {
          countStep();
        }
        return result;
      } catch (InvocationTargetException exception) {
        throw exception.getCause();
      }
    }

    synchronized void scheduleKill(int stepCount) {
      remainingStepCount = stepCount;
    }

    synchronized void killOnce() throws IOException {
      if (killLatch.getCount() == 0) {
        return;
      }
      session.breakConnection();
      // The reverse of QuickFIX/J's write order: the sequence numbers, the index, the messages.
      try (Stream<Path> files = Files.list(sessionFile.resolveSibling("fix/store"))) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          storeAtKill.put(file, Files.readAllBytes(file));
        }
      }
      killLatch.countDown();
    }

    private synchronized void countStep() throws IOException {
      if (remainingStepCount-- <= 0 || killLatch.getCount() == 0) {
        killOnce();
        throw new GridException("the test has killed this gateway");
      }
    }
  }

  private final Grid grid;
  private final FixAcceptor session;
  private final Path sessionFile;
  private KillableGrid killableGrid;
  private OrderGateway gateway;

  EmbeddedGateway(Grid grid, FixAcceptor session, Path sessionFile) {
    this.grid = grid;
    this.session = session;
    this.sessionFile = sessionFile;
  }

  @Override
  public void startGateway() throws ConfigError {
    killableGrid = new KillableGrid();
    Class<?>[] interfaces = {Grid.class};
    Grid proxy =
        (Grid) Proxy.newProxyInstance(Grid.class.getClassLoader(), interfaces, killableGrid);
    gateway = new OrderGateway(proxy, new RiskModel(), new SessionSettings(sessionFile.toString()));
  }

  @Override
  public RiskStatus submitOrder(Order order) {
    return gateway.submitOrder(order);
  }

  @Override
  public void stopGateway() {
    if (gateway != null) {
      gateway.close();
    }
  }

  @Override
  public void killGateway(int delayStepCount, Runnable traffic) throws Exception {
    killableGrid.scheduleKill(delayStepCount);
    traffic.run();
    killableGrid.killLatch.await(KILL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    killableGrid.killOnce();
    gateway.close();
    for (Map.Entry<Path, byte[]> file : killableGrid.storeAtKill.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }
}
