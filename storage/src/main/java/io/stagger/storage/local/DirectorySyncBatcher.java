package io.stagger.storage.local;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.runtime.TaskPool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Serves all the requests that arrive during one directory sync with the next one. */
final class DirectorySyncBatcher {
  private record Request(Runnable onSynced, Consumer<Throwable> onFailure) {}

  private final Disk disk;
  private final TaskPool ioPool;
  private List<Request> pendingRequests = new ArrayList<>();
  private boolean syncing;

  DirectorySyncBatcher(Disk disk, TaskPool ioPool) {
    this.disk = disk;
    this.ioPool = ioPool;
  }

  /** Runs {@code onSynced} after a directory sync that starts after this call. */
  void requestSync(Runnable onSynced, Consumer<Throwable> onFailure) {
    pendingRequests.add(new Request(onSynced, onFailure));
    startBatch();
  }

  private void startBatch() {
    if (syncing || pendingRequests.isEmpty()) {
      return;
    }
    List<Request> batch = pendingRequests;
    pendingRequests = new ArrayList<>();
    syncing = true;
    ioPool.submit(
        () -> {
          disk.syncDirectory();
          return batch;
        },
        _ -> finishBatch(batch, request -> request.onSynced().run()),
        cause -> finishBatch(batch, request -> request.onFailure().accept(cause)));
  }

  private void finishBatch(List<Request> batch, Consumer<Request> callback) {
    syncing = false;
    startBatch();
    batch.forEach(callback);
  }
}
