package io.stagger.coordinator.metadata;

import io.stagger.api.result.ResultCodec;
import io.stagger.coordinator.proto.BlockHolders;
import io.stagger.coordinator.proto.WorkerRecord;
import io.stagger.storage.BlockClient;
import io.stagger.storage.local.BlockFormat;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.WorkerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The blocks that retained manifests name, and the workers whose disks hold them. */
public final class BlockTable {
  private static final class Block {
    private final long length;
    private final int checksum;
    private final Set<String> holders = new LinkedHashSet<>(4);

    /** Those holders whose copy gives an I/O error. */
    private final List<String> unreadableHolders = new ArrayList<>();

    private int referenceCount;

    Block(long length, int checksum) {
      this.length = length;
      this.checksum = checksum;
    }
  }

  private final WorkerTable workers;
  private final RestoreState restore;
  private final Map<BlockId, Block> blocks = new LinkedHashMap<>();

  BlockTable(WorkerTable workers, RestoreState restore) {
    this.restore = restore;
    this.workers = workers;
  }

  public static List<BlockId> listBlockIds(Manifest manifest) {
    return manifest.getEntriesList().stream().map(entry -> entry.getBlock().getId()).toList();
  }

  public static boolean isResultEntry(ManifestEntry entry) {
    return entry.getRole().equals(ResultCodec.ROLE);
  }

  public Set<BlockId> listBlocks() {
    return Collections.unmodifiableSet(blocks.keySet());
  }

  public boolean isReferenced(BlockId id) {
    return blocks.containsKey(id);
  }

  public long getLength(BlockId id) {
    return Objects.requireNonNull(blocks.get(id)).length;
  }

  /** Returns the id, length and checksum that every copy must have. */
  public BlockRef describeBlock(BlockId id) {
    Block block = Objects.requireNonNull(blocks.get(id));
    return BlockRef.newBuilder()
        .setId(id)
        .setLength(block.length)
        .setCrc32C(block.checksum)
        .build();
  }

  /** Returns whether a retained manifest has the id of {@code block} with other content. */
  public boolean differsFromManifest(BlockRef block) {
    return isReferenced(block.getId())
        && !BlockFormat.isSameContent(block, describeBlock(block.getId()));
  }

  /** Lists the holders, those that are down included. See {@link #isLost} for an empty list. */
  public List<WorkerRecord> listHolders(BlockId id) {
    Block block = blocks.get(id);
    return block == null ? List.of() : block.holders.stream().map(workers::getWorker).toList();
  }

  /** Omits the holders whose copy gives an I/O error. */
  public List<WorkerRecord> listReadableHolders(BlockId id) {
    Block block = blocks.get(id);
    return block == null
        ? List.of()
        : block.holders.stream()
            .filter(nodeId -> !block.unreadableHolders.contains(nodeId))
            .map(workers::getWorker)
            .toList();
  }

  public List<WorkerInfo> listLiveHolders(BlockId id) {
    return listReadableHolders(id).stream()
        .filter(WorkerRecord::getUp)
        .map(WorkerRecord::getInfo)
        .toList();
  }

  /** Lists the live holders of a block that may not be committed yet. */
  public List<WorkerInfo> listLiveHolders(BlockRef block) {
    return isReferenced(block.getId())
        ? listLiveHolders(block.getId())
        : block.getHoldersList().stream()
            .filter(workers::isUp)
            .map(incarnation ->
                Objects.requireNonNull(workers.findIncarnation(incarnation)).getInfo())
            .toList();
  }

  /** Lists the failure domains of the holders that are up and not being drained. */
  public Set<String> listSchedulableDomains(BlockId id) {
    Set<String> domains = new LinkedHashSet<>(4);
    for (WorkerRecord holder : listReadableHolders(id)) {
      if (holder.getUp() && !holder.getDraining()) {
        domains.add(holder.getInfo().getFailureDomain());
      }
    }
    return domains;
  }

  public int countSchedulableCopies(BlockId id) {
    return listSchedulableDomains(id).size();
  }

  public boolean isUnderReplicated(BlockId id) {
    return countSchedulableCopies(id) < BlockClient.DURABLE_COPY_COUNT;
  }

  /** Returns whether no worker holds the block, or can have got it in a lost history. */
  public boolean isLost(BlockId id) {
    return listHolders(id).isEmpty() && restore.listUnreportedNames().isEmpty();
  }

  /** Explains to a user why a block cannot be read. */
  public String describeUnavailable(BlockId id) {
    String name = BlockFormat.formatId(id);
    if (isLost(id)) {
      return "every copy of block %s is lost".formatted(name);
    }
    List<WorkerRecord> holders = listHolders(id);
    return holders.isEmpty()
        ? "block %s can only be on %s"
            .formatted(name, RestoreState.describeUnreported(restore.listUnreportedNames()))
        : "block %s is only on workers that do not answer or cannot read it: %s"
            .formatted(name, holders.stream().map(holder -> holder.getInfo().getNodeId()).toList());
  }

  /** Returns whether each block is committed already or has current holders in enough domains. */
  boolean isCommittable(Manifest manifest) {
    return manifest.getEntriesList().stream()
        .map(ManifestEntry::getBlock)
        .allMatch(block ->
            isReferenced(block.getId())
                || WorkerTable.countFailureDomains(listLiveHolders(block))
                    >= BlockClient.DURABLE_COPY_COUNT);
  }

  /** Moves the references of one record from the {@code previous} manifests to the current ones. */
  void replaceReferences(List<Manifest> previous, List<Manifest> current) {
    // Most manifests are the same objects in both lists, and large ones are costly to traverse.
    IdentityHashMap<Manifest, Integer> differences = new IdentityHashMap<>();
    previous.forEach(manifest -> differences.merge(manifest, -1, Integer::sum));
    current.forEach(manifest -> differences.merge(manifest, 1, Integer::sum));
    for (Manifest manifest : current) {
      int difference = differences.getOrDefault(manifest, 0);
      if (difference > 0) {
        differences.remove(manifest);
        addReferences(manifest, difference);
      }
    }
    differences.forEach(this::addReferences);
  }

  private void addReferences(Manifest manifest, int difference) {
    if (difference == 0) {
      return;
    }
    for (ManifestEntry entry : manifest.getEntriesList()) {
      BlockRef reference = entry.getBlock();
      Block block = blocks.get(reference.getId());
      if (block == null) {
        block = new Block(reference.getLength(), reference.getCrc32C());
        blocks.put(reference.getId(), block);
        reference.getHoldersList().forEach(holder -> updateHolder(reference.getId(), holder, true));
      }
      block.referenceCount += difference;
      if (block.referenceCount == 0) {
        blocks.remove(reference.getId());
      }
    }
  }

  /** Ignores an old incarnation, because its successor's disk may differ. */
  void updateHolder(BlockId id, long incarnation, boolean present) {
    Block block = blocks.get(id);
    WorkerRecord worker = workers.findIncarnation(incarnation);
    if (block != null && worker != null) {
      setHolder(block, worker.getInfo().getNodeId(), present);
    }
  }

  void markUnreadable(BlockId id, long incarnation) {
    WorkerRecord worker = workers.findIncarnation(incarnation);
    if (worker != null && listReadableHolders(id).contains(worker)) {
      Objects.requireNonNull(blocks.get(id)).unreadableHolders.add(worker.getInfo().getNodeId());
    }
  }

  void replaceInventory(String nodeId, Set<BlockId> inventory) {
    blocks.forEach((id, block) -> setHolder(block, nodeId, inventory.contains(id)));
  }

  private static void setHolder(Block block, String nodeId, boolean present) {
    block.unreadableHolders.remove(nodeId);
    if (present) {
      block.holders.add(nodeId);
    } else {
      block.holders.remove(nodeId);
    }
  }

  List<BlockHolders> snapshotHolders() {
    return blocks.entrySet().stream()
        .map(entry ->
            BlockHolders.newBuilder()
                .setId(entry.getKey())
                .addAllNodeIds(entry.getValue().holders)
                .addAllUnreadableNodeIds(entry.getValue().unreadableHolders)
                .build())
        .toList();
  }

  void restoreHolders(BlockHolders stored) {
    // Reinsertion restores the order of the table too, so that all replicas write equal snapshots.
    Block block = Objects.requireNonNull(blocks.remove(stored.getId()));
    block.holders.clear();
    block.holders.addAll(stored.getNodeIdsList());
    block.unreadableHolders.addAll(stored.getUnreadableNodeIdsList());
    blocks.put(stored.getId(), block);
  }
}
