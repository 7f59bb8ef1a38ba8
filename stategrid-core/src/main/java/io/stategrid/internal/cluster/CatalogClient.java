package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads or changes the catalog from outside the cluster. The seeds name the coordinator, and only
 * it answers with the catalog, because any other member may lack the latest change. It never
 * blocks.
 */
public final class CatalogClient {
  private static final long RETRY_INTERVAL_NS = 50_000_000;

  private final Transport transport;
  private final ControlChannel channel;
  private final Set<InetSocketAddress> addresses;
  private final @Nullable CatalogChange change;
  private CatalogRequest request;
  private long nextSendNs = Long.MIN_VALUE;
  private @Nullable Catalog result;

  /** Creates a client that only reads if {@code change} is null. */
  public CatalogClient(
      Transport transport,
      List<InetSocketAddress> seeds,
      @Nullable CatalogChange change,
      long requestId) {
    this.transport = transport;
    this.change = change;
    channel = new ControlChannel(transport);
    request = new CatalogRequest(requestId, 0, null);
    addresses = new LinkedHashSet<>(seeds);
  }

  /**
   * Sends and receives. Returns the committed catalog once it has the change, and null until then.
   *
   * @throws IllegalArgumentException if the catalog lacks what the change refers to
   */
  public @Nullable Catalog pollCatalog(long nowNs) {
    channel.pollReplies(
        MessageType.CATALOG_REPLY, message -> onReply(CatalogRequest.Reply.read(message.body())));
    if (result == null && nowNs >= nextSendNs) {
      nextSendNs = nowNs + RETRY_INTERVAL_NS;
      addresses.forEach(
          address -> channel.send(address, MessageType.CATALOG_REQUEST, request::write));
    }
    transport.flush();
    return result;
  }

  private void onReply(CatalogRequest.Reply reply) {
    addresses.add(reply.coordinatorAddress());
    Catalog catalog = reply.catalog();
    // A reply to an earlier client on this transport may be from before that client's change.
    if (catalog == null || reply.requestId() != request.requestId()) {
      return;
    }
    if (change == null || change.applyTo(catalog).equals(catalog)) {
      result = catalog;
    } else {
      request = new CatalogRequest(request.requestId(), catalog.getRevision(), change);
    }
  }
}
