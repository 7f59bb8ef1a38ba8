package io.stategrid.internal.platform;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Looks names up through {@link InetAddress} on background threads, so the JDK's cache and its
 * {@code networkaddress.cache} properties apply. No thread exists until a name is requested. A name
 * has at most one lookup queued or running.
 */
public final class SystemResolver implements AddressResolver {
  private static final long REFRESH_INTERVAL_NS = 500_000_000;

  /** A lookup can block for the name server's timeout, and should not delay the other names. */
  private static final int MAX_THREAD_COUNT = 4;

  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 10;

  private final Map<String, Lookup> lookupsByHost = new HashMap<>();
  private final ThreadPoolExecutor executor;

  public SystemResolver() {
    this(Thread.ofPlatform().name("stategrid-resolver").daemon().factory());
  }

  SystemResolver(ThreadFactory threadFactory) {
    executor =
        new ThreadPoolExecutor(
            MAX_THREAD_COUNT,
            MAX_THREAD_COUNT,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threadFactory,
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
  }

  @Override
  public List<InetSocketAddress> getAddresses(InetSocketAddress name) {
    Lookup lookup = lookupsByHost.computeIfAbsent(name.getHostString(), Lookup::new);
    if (!lookup.isPending && System.nanoTime() - lookup.refreshTimeNs >= 0) {
      lookup.isPending = true;
      try {
        executor.execute(lookup);
      } catch (OutOfMemoryError _) {
        // At the thread limit, the previous addresses stay, as in an outage of the name server.
        lookup.scheduleRefresh();
      }
    }
    return lookup.addresses.stream().map(ip -> new InetSocketAddress(ip, name.getPort())).toList();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private static final class Lookup implements Runnable {
    private final String host;
    private volatile List<InetAddress> addresses = List.of();
    private volatile long refreshTimeNs = System.nanoTime();
    private volatile boolean isPending;

    Lookup(String host) {
      this.host = host;
    }

    @Override
    public void run() {
      try {
        addresses =
            Stream.of(InetAddress.getAllByName(host))
                .filter(address -> !address.isAnyLocalAddress())
                .toList();
      } catch (UnknownHostException _) {
        // The previous addresses stay: an outage of the name server must not separate members.
      } finally {
        scheduleRefresh();
      }
    }

    void scheduleRefresh() {
      refreshTimeNs = System.nanoTime() + REFRESH_INTERVAL_NS;
      isPending = false;
    }
  }
}
