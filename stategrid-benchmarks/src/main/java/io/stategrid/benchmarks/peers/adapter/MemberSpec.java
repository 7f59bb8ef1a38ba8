package io.stategrid.benchmarks.peers.adapter;

import java.io.Serializable;
import java.util.Map;

/**
 * What a member JVM needs to start.
 *
 * @param hasCopy whether the member keeps a local copy of all keys
 * @param membersPerHost how many StateGrid members share a host name, and so a relay
 * @param gridSettings StateGrid settings in their text form
 * @param dataDirectory the parent of the members' data directories
 * @param sharedMemoryDirectory a memory-backed directory that only this cluster uses
 * @param originNs the cluster's start on {@link System#nanoTime}, which all its JVMs share
 */
public record MemberSpec(
    Product product,
    boolean hasCopy,
    int memberIndex,
    int memberCount,
    int membersPerHost,
    int keyCount,
    Map<String, String> gridSettings,
    String dataDirectory,
    String sharedMemoryDirectory,
    long originNs,
    boolean hasRiskModel)
    implements Serializable {}
