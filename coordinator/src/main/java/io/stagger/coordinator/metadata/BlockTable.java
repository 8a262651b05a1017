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
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The blocks that retained manifests name, and the workers whose disks hold them. */
public final class BlockTable {
  private static final class Block {
    private final BlockId id;
    private final long length;
    private final int checksum;
    private final Set<String> holders = new LinkedHashSet<>(4);

    /** Those holders whose copy gives an I/O error. */
    private final List<String> unreadableHolders = new ArrayList<>();

    private int referenceCount;

    Block(BlockId id, long length, int checksum) {
      this.id = id;
      this.length = length;
      this.checksum = checksum;
    }
  }

  /** The blocks that one worker holds. */
  private static final class Holdings {
    private final Set<Block> blocks = new LinkedHashSet<>();
    private long byteCount;

    /** The number of its blocks that are under-replicated. */
    private int neededCount;
  }

  private final WorkerTable workers;
  private final RestoreState restore;
  private final ReplacementTable replacements;
  private final Map<BlockId, Block> blocks = new LinkedHashMap<>();

  // Derived indexes, whose order may differ between replicas.
  private final Map<String, Holdings> holdingsByNodeId = new HashMap<>();
  private final Set<BlockId> underReplicatedIds = new LinkedHashSet<>();
  private Consumer<BlockId> changeListener = _ -> {};

  BlockTable(WorkerTable workers, RestoreState restore, ReplacementTable replacements) {
    this.replacements = replacements;
    this.restore = restore;
    this.workers = workers;
    workers.setStateListener(nodeId -> getHoldings(nodeId).blocks.forEach(this::classifyBlock));
  }

  /** {@code listener} gets each block whose holders, or their states, have changed. */
  public void setChangeListener(Consumer<BlockId> listener) {
    changeListener = listener;
  }

  public Set<BlockId> listUnderReplicatedBlocks() {
    return Collections.unmodifiableSet(underReplicatedIds);
  }

  public List<BlockId> listHeldBlocks(String nodeId) {
    return getHoldings(nodeId).blocks.stream().map(block -> block.id).toList();
  }

  public int countHeldBlocks(String nodeId) {
    return getHoldings(nodeId).blocks.size();
  }

  public long sumHeldBytes(String nodeId) {
    return getHoldings(nodeId).byteCount;
  }

  /** Returns whether {@code nodeId} holds an under-replicated block. */
  public boolean hasNeededCopy(String nodeId) {
    return getHoldings(nodeId).neededCount > 0;
  }

  /** Returns whether {@code nodeId} holds a block that has no live holder. */
  public boolean hasUnavailableCopy(String nodeId) {
    return hasNeededCopy(nodeId)
        && getHoldings(nodeId).blocks.stream()
            .anyMatch(block -> listLiveHolders(block.id).isEmpty());
  }

  private Holdings getHoldings(String nodeId) {
    return Objects.requireNonNullElseGet(holdingsByNodeId.get(nodeId), Holdings::new);
  }

  public static List<BlockId> listBlockIds(Manifest manifest) {
    return manifest.getEntriesList().stream().map(entry -> entry.getBlock().getId()).toList();
  }

  /** Returns the first block of each unit of {@code source}. */
  public static List<BlockRef> listUnitBlocks(Manifest source) {
    BlockRef[] unitBlocks = new BlockRef[source.getPartitionCount()];
    Arrays.fill(unitBlocks, BlockRef.getDefaultInstance());
    for (ManifestEntry entry : source.getEntriesList().reversed()) {
      entry.getPartitionsList().stream()
          .filter(unit -> unit < unitBlocks.length)
          .forEach(unit -> unitBlocks[unit] = entry.getBlock());
    }
    return List.of(unitBlocks);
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
    return underReplicatedIds.contains(id) || !isReferenced(id);
  }

  /** Returns whether no worker holds the block, or can have got it in a lost history. */
  public boolean isLost(BlockId id) {
    return listHolders(id).isEmpty()
        && restore.listUnreportedNames().isEmpty()
        && !replacements.hasUnreadReport();
  }

  /** Explains to a user why a block cannot be read. */
  public String describeUnavailable(BlockId id) {
    String name = BlockFormat.formatId(id);
    if (isLost(id)) {
      return "every copy of block %s is lost".formatted(name);
    }
    List<WorkerRecord> holders = listHolders(id);
    if (holders.isEmpty() && restore.listUnreportedNames().isEmpty()) {
      return "block %s may have been recomputed after the restored backup".formatted(name);
    }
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
        block = new Block(reference.getId(), reference.getLength(), reference.getCrc32C());
        blocks.put(reference.getId(), block);
        for (long incarnation : reference.getHoldersList()) {
          WorkerRecord holder = workers.findIncarnation(incarnation);
          if (holder != null) {
            setHolder(block, holder.getInfo().getNodeId(), true);
          }
        }
        classifyBlock(block);
      }
      block.referenceCount += difference;
      if (block.referenceCount == 0) {
        clearHolders(block);
        blocks.remove(block.id);
        underReplicatedIds.remove(block.id);
        changeListener.accept(block.id);
      }
    }
  }

  /** Ignores an old incarnation, because its successor's disk may differ. */
  void updateHolder(BlockId id, long incarnation, boolean present) {
    Block block = blocks.get(id);
    WorkerRecord worker = workers.findIncarnation(incarnation);
    if (block != null && worker != null) {
      setHolder(block, worker.getInfo().getNodeId(), present);
      classifyBlock(block);
    }
  }

  void markUnreadable(BlockId id, long incarnation) {
    WorkerRecord worker = workers.findIncarnation(incarnation);
    if (worker != null && listReadableHolders(id).contains(worker)) {
      Block block = Objects.requireNonNull(blocks.get(id));
      block.unreadableHolders.add(worker.getInfo().getNodeId());
      classifyBlock(block);
    }
  }

  void replaceInventory(String nodeId, Collection<BlockId> inventory) {
    Set<BlockId> presentIds = new HashSet<>(inventory);
    for (BlockId id :
        Stream.concat(listHeldBlocks(nodeId).stream(), inventory.stream()).distinct().toList()) {
      Block block = blocks.get(id);
      if (block != null) {
        setHolder(block, nodeId, presentIds.contains(id));
        classifyBlock(block);
      }
    }
  }

  private void setHolder(Block block, String nodeId, boolean present) {
    block.unreadableHolders.remove(nodeId);
    if (!(present ? block.holders.add(nodeId) : block.holders.remove(nodeId))) {
      return;
    }
    Holdings holdings = holdingsByNodeId.computeIfAbsent(nodeId, _ -> new Holdings());
    int sign = present ? 1 : -1;
    holdings.byteCount += sign * block.length;
    holdings.neededCount += underReplicatedIds.contains(block.id) ? sign : 0;
    if (present) {
      holdings.blocks.add(block);
    } else if (holdings.blocks.remove(block) && holdings.blocks.isEmpty()) {
      holdingsByNodeId.remove(nodeId);
    }
  }

  private void clearHolders(Block block) {
    List.copyOf(block.holders).forEach(nodeId -> setHolder(block, nodeId, false));
  }

  private void classifyBlock(Block block) {
    boolean lacksCopies = countSchedulableCopies(block.id) < BlockClient.DURABLE_COPY_COUNT;
    if (lacksCopies ? underReplicatedIds.add(block.id) : underReplicatedIds.remove(block.id)) {
      block.holders.forEach(nodeId -> getHoldings(nodeId).neededCount += lacksCopies ? 1 : -1);
    }
    changeListener.accept(block.id);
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
    clearHolders(block);
    stored.getNodeIdsList().forEach(nodeId -> setHolder(block, nodeId, true));
    block.unreadableHolders.addAll(stored.getUnreadableNodeIdsList());
    blocks.put(stored.getId(), block);
    classifyBlock(block);
  }
}
