package io.stagger.storage.replication;

import io.stagger.storage.BlockContent;
import io.stagger.storage.BlockStore;
import io.stagger.storage.disk.Disk;
import io.stagger.storage.local.LocalBlocks;
import io.stagger.storage.proto.StorageMessage;
import io.stagger.transport.Network;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.WorkerInfo;
import io.stagger.transport.runtime.Cancellable;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.TaskPool;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A worker's block store: its own disk, the server for its peers, and a client of theirs. */
public final class ReplicatedBlockStore implements BlockStore {
  private final EventLoop eventLoop;
  private final TaskPool ioPool;
  private final long incarnation;
  private final LocalBlocks blocks;
  private final ReplicaReceiver replicaReceiver;
  private final BackgroundTransfers background;
  private final ClientEndpoint endpoint;
  private final ChunkServer chunkServer;
  private final RemoteBlockClient client;
  private final OperationQueue repairs;
  private final OperationQueue backgroundWrites;
  private boolean serving;

  /** Takes over the STORAGE service of {@code network}. */
  public ReplicatedBlockStore(
      EventLoop eventLoop, TaskPool ioPool, Network network, Disk disk, RandomGenerator random) {
    this.eventLoop = eventLoop;
    this.ioPool = ioPool;
    incarnation = network.getLocalPeer().incarnation();
    blocks = new LocalBlocks(eventLoop, ioPool, disk, random);
    background = new BackgroundTransfers(eventLoop);
    replicaReceiver = new ReplicaReceiver(eventLoop, ioPool, blocks, background);
    chunkServer = new ChunkServer(eventLoop, blocks);
    backgroundWrites = new OperationQueue(eventLoop, /* concurrencyLimit= */ 64);
    repairs = new OperationQueue(eventLoop, /* concurrencyLimit= */ 4);
    endpoint = new ClientEndpoint(eventLoop, network, this::handleRequest);
    client = new RemoteBlockClient(eventLoop, ioPool, endpoint);
  }

  @Override
  public void start(
      Runnable onReady, Consumer<BlockId> onBlockLost, Consumer<Throwable> onFailure) {
    blocks.start(
        () -> {
          serving = true;
          onReady.run();
        },
        onBlockLost,
        onFailure);
  }

  @Override
  public long getDiskId() {
    return blocks.getDiskId();
  }

  @Override
  public long getFreeBytes() {
    return blocks.getFreeBytes();
  }

  @Override
  public List<BlockId> listBlocks() {
    return blocks.listBlocks();
  }

  @Override
  public List<BlockId> listUnreadableBlocks() {
    return blocks.listUnreadableBlocks();
  }

  @Override
  public List<BlockRef> takeDisputedBlocks() {
    return blocks.takeDisputedBlocks();
  }

  @Override
  public boolean hasBlock(BlockId id) {
    return blocks.findBlock(id) != null;
  }

  @Override
  public void verifyCopy(BlockRef block, Runnable onIntact) {
    blocks.verifyCopy(block, onIntact);
  }

  @Override
  public void deleteBlock(BlockId id) {
    blocks.deleteBlock(id);
  }

  @Override
  public Cancellable write(
      BlockId id,
      MemorySegment content,
      List<WorkerInfo> candidates,
      Consumer<BlockRef> onDurable,
      Consumer<Throwable> onFailure) {
    return client.writeCopies(this::createWrite, id, content, candidates, onDurable, onFailure);
  }

  @Override
  public Cancellable writeInBackground(
      BlockRef block,
      MemorySegment content,
      List<WorkerInfo> candidates,
      Consumer<BlockRef> onDurable,
      Consumer<Throwable> onFailure) {
    var operation =
        new WriteOperation(
            backgroundWrites,
            ioPool,
            this::createBackgroundWrite,
            block.getId(),
            content,
            candidates,
            onDurable,
            onFailure);
    operation.setDescription(block);
    backgroundWrites.addOperation(operation);
    return operation;
  }

  @Override
  public boolean isWritingInBackground(BlockId id) {
    return background.isSending(id);
  }

  @Override
  public void setComputeProbe(BooleanSupplier isComputing) {
    background.setComputeProbe(isComputing);
  }

  @Override
  public Cancellable read(
      BlockRef block,
      List<WorkerInfo> holders,
      Consumer<MemorySegment> onContent,
      Consumer<Throwable> onFailure) {
    return readLocalFirst(
        block,
        (onRead, onError) -> blocks.readBlock(block, onRead, onError),
        () -> client.read(block, listPeers(holders), onContent, onFailure),
        onContent,
        onFailure);
  }

  @Override
  public Cancellable mapBlock(
      BlockRef block,
      List<WorkerInfo> holders,
      Runnable onDamage,
      Consumer<BlockContent> onContent,
      Consumer<Throwable> onFailure) {
    return readLocalFirst(
        block,
        (onRead, onError) -> blocks.mapBlock(block, onDamage, onRead, onError),
        () ->
            client.read(
                block,
                listPeers(holders),
                content -> onContent.accept(BlockContent.ofMemory(content)),
                onFailure),
        onContent,
        onFailure);
  }

  private <T> Cancellable readLocalFirst(
      BlockRef block,
      BiConsumer<Consumer<T>, Consumer<Throwable>> localReader,
      Supplier<Cancellable> remoteReader,
      Consumer<T> onContent,
      Consumer<Throwable> onFailure) {
    var read =
        new Cancellable() {
          private boolean cancelled;
          private Cancellable remoteRead = () -> {};

          void deliverContent(T content) {
            if (!cancelled) {
              onContent.accept(content);
            }
          }

          void handleLocalFailure(Throwable cause) {
            if (!(cause instanceof OutOfMemoryError)) {
              startRemoteRead();
            } else if (!cancelled) {
              // A remote read needs at least as much memory.
              onFailure.accept(cause);
            }
          }

          void startRemoteRead() {
            if (!cancelled) {
              remoteRead = remoteReader.get();
            }
          }

          @Override
          public void cancel() {
            cancelled = true;
            remoteRead.cancel();
          }
        };
    if (blocks.findMatchingBlock(block) != null) {
      localReader.accept(read::deliverContent, read::handleLocalFailure);
    } else {
      read.startRemoteRead();
    }
    return read;
  }

  @Override
  public void copyBlock(
      BlockRef block, List<WorkerInfo> holders, Runnable onSynced, Consumer<Throwable> onFailure) {
    blocks.verifyBlock(
        block.getId(),
        () -> {
          blocks.rejectDifferingCopy(block);
          if (hasBlock(block.getId())) {
            eventLoop.execute(onSynced);
          } else {
            client.downloadBlock(
                repairs,
                block,
                listPeers(holders),
                stored -> new FileSink(blocks, stored),
                _ -> onSynced.run(),
                onFailure);
          }
        });
  }

  private List<WorkerInfo> listPeers(List<WorkerInfo> workers) {
    return workers.stream().filter(worker -> worker.getIncarnation() != incarnation).toList();
  }

  private Transfer<BlockRef> createWrite(
      WorkerInfo worker,
      BlockRef block,
      MemorySegment content,
      Transfer.Listener<BlockRef> listener) {
    return worker.getIncarnation() == incarnation
        ? new LocalWrite(eventLoop, ioPool, blocks, worker, block, content, listener, _ -> {})
        : client.createRemoteWrite(worker, block, content, listener);
  }

  private Transfer<BlockRef> createBackgroundWrite(
      WorkerInfo worker,
      BlockRef block,
      MemorySegment content,
      Transfer.Listener<BlockRef> listener) {
    if (worker.getIncarnation() != incarnation) {
      return new BackgroundWrite(endpoint, background, worker, block, content, listener);
    }
    var write =
        new LocalWrite(
            eventLoop,
            ioPool,
            blocks,
            worker,
            block,
            content,
            listener,
            background::removeLocalWrite);
    background.addLocalWrite(write);
    return write;
  }

  private void handleRequest(TransferChannel channel, StorageMessage message, ByteBuffer payload) {
    if (!serving) {
      return;
    }
    switch (message.getKind()) {
      case OFFER -> replicaReceiver.handleOffer(channel, message, payload);
      case CHUNK -> replicaReceiver.handleChunk(channel, message.getOffset(), payload);
      case ABORT -> replicaReceiver.abortTransfer(channel);
      case FETCH -> chunkServer.handleFetch(channel, message.getBlock(), message.getOffset());
      case PING -> channel.sendSignal(StorageMessage.Kind.PONG);
      case PROBE -> channel.sendProbe(StorageMessage.Kind.PROBE_REPLY, message.getRequestCount());
      case PROBE_REPLY -> replicaReceiver.handleProbeReply(channel, message);
      case STORED, PONG, BACKLOG, KIND_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }
}
