package io.stagger.worker.input;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileFormat;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.UnmodifiedSource;
import io.stagger.storage.BlockContent;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockRef;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.UploadedFile;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.Listing;
import io.stagger.worker.stage.StageBlocks;
import io.stagger.worker.stage.StageControl;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** Makes a listed range readable without the event loop, by fetching the blocks of an upload. */
final class SplitResolver {
  private static final int MAX_CACHED_BLOCK_COUNT = 4;

  /** The bytes before a split of an uploaded result table, which may have an opening quote. */
  private static final long QUOTE_SEARCH_BYTES = 8L * FileSplit.MAX_ROW_BYTES;

  private final EventLoop loop;
  private final StageControl control;
  private final FileAccess files;
  private final StageBlocks stageBlocks;
  private final List<InputSpec> specs;
  private final long memoryBytes;
  private final boolean ignoresChangeTimes;

  /** In order of last use. Consecutive splits share the file's first block and one other. */
  private final SequencedMap<BlockId, BlockContent> cachedBlocks = new LinkedHashMap<>();

  SplitResolver(
      EventLoop loop,
      StageControl control,
      FileAccess files,
      StageBlocks stageBlocks,
      List<InputSpec> specs,
      long memoryBytes,
      boolean ignoresChangeTimes) {
    this.ignoresChangeTimes = ignoresChangeTimes;
    this.loop = loop;
    this.control = control;
    this.files = files;
    this.stageBlocks = stageBlocks;
    this.specs = specs;
    this.memoryBytes = memoryBytes;
  }

  void resolveRange(
      Listing listing, FileRange range, ReadOptions options, Consumer<FileSplit> onResolved) {
    Consumer<InputFile> onFile =
        file ->
            loop.execute(
                () -> onResolved.accept(new FileSplit(file, range.getStart(), range.getEnd())));
    InputSpec spec = specs.get(range.getInputIndex());
    if (spec.getUploadedFilesCount() == 0) {
      ListedFile file = listing.getInputs(range.getInputIndex()).getFiles(range.getFileIndex());
      // Of unequal copies, the listing has only the latest time.
      onFile.accept(
          UnmodifiedSource.wrapFile(
              files.getFile(file.getName(), file.getSize(), file.getFingerprint()),
              nanos ->
                  file.getHasUnequalTimes()
                      ? nanos <= file.getModifiedNanos()
                      : nanos == file.getModifiedNanos(),
              nanos ->
                  ignoresChangeTimes
                      || (file.getHasSeparateInodes()
                          ? nanos <= file.getChangedNanos()
                          : nanos == file.getChangedNanos()),
              // This reaches the loop before the reader's error, so chmod does not fail the job.
              () ->
                  loop.execute(() ->
                      control.restartStage(
                          "the inode of %s %s"
                              .formatted(file.getName(), UnmodifiedSource.RESTART_SUFFIX)))));
    } else {
      fetchUpload(spec.getUploadedFiles(range.getFileIndex()), range, options, onFile);
    }
  }

  private void fetchUpload(
      UploadedFile file, FileRange range, ReadOptions options, Consumer<InputFile> onFile) {
    long precedingBytes = options.isResultTable() ? QUOTE_SEARCH_BYTES : 1;
    // The listing reads the head of a file through an empty range, before the options are known.
    long maxRowBytes =
        options.isResultTable() || range.getEnd() == 0
            ? FileSplit.MAX_RESULT_ROW_BYTES
            : FileSplit.MAX_ROW_BYTES;
    UploadedContent content = new UploadedContent(file);
    Runnable onFetched = () -> onFile.accept(content.toFile());
    if (file.getBlocksCount() == 0) {
      onFetched.run();
      return;
    }
    readBlock(
        file.getBlocks(0),
        head -> {
          content.addBlock(0, head);
          // The last row of the range ends within one maximal line after it, in every format.
          int[] indexes =
              FileFormat.needsWholeFile(content.toFile())
                  ? listAllBlocks(file, content)
                  : content.listBlocks(
                      range.getStart() - precedingBytes, range.getEnd() + 2 * maxRowBytes);
          fetchBlocks(file, content, indexes, 0, onFetched);
        });
  }

  /** Refuses the job if the blocks do not fit in memory together. Local blocks are mapped. */
  private int[] listAllBlocks(UploadedFile file, UploadedContent content) {
    long remoteBytes =
        file.getBlocksList().stream()
            .filter(block -> !stageBlocks.isLocal(block.getId()))
            .mapToLong(BlockRef::getLength)
            .sum();
    if (remoteBytes > memoryBytes) {
      throw new StaggerException(
          ErrorCode.REFUSED,
          "the uploaded file %s of %d MiB is read whole, which needs %d MiB on a worker that has %d MiB; split the file, put it where the workers can read it, or raise --worker-memory"
              .formatted(
                  file.getName(),
                  content.toFile().size() >> 20,
                  remoteBytes >> 20,
                  memoryBytes >> 20));
    }
    return content.listBlocks(0, Long.MAX_VALUE);
  }

  private void fetchBlocks(
      UploadedFile file, UploadedContent content, int[] indexes, int next, Runnable onFetched) {
    if (next == indexes.length) {
      onFetched.run();
      return;
    }
    readBlock(
        file.getBlocks(indexes[next]),
        block -> {
          content.addBlock(indexes[next], block);
          fetchBlocks(file, content, indexes, next + 1, onFetched);
        });
  }

  private void readBlock(BlockRef block, Consumer<BlockContent> onContent) {
    Consumer<BlockContent> onRead =
        content -> {
          cachedBlocks.putLast(block.getId(), content);
          if (cachedBlocks.size() > MAX_CACHED_BLOCK_COUNT) {
            cachedBlocks.pollFirstEntry();
          }
          onContent.accept(content);
        };
    BlockContent cached = cachedBlocks.get(block.getId());
    if (cached == null) {
      stageBlocks.mapBlock(block, onRead);
    } else {
      onRead.accept(cached);
    }
  }
}
