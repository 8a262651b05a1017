package io.stagger.worker.stage;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;

/**
 * One worker's state machine for one attempt of a job's stage. Every method runs on the event loop.
 * An exception from a method, callback or task fails the job, as {@link StageContext#failJob} does.
 */
public interface Stage {
  void start();

  /** Handles a message of {@link StageContext#send}, and takes ownership of its buffers. */
  void onMessage(int sender, byte[] header, ByteBuffer payload)
      throws InvalidProtocolBufferException;

  /**
   * Workers were lost, and their partitions have new owners. Only ITERATE stages, and imports whose
   * layout tolerates it, get this call: the coordinator restarts any other stage that loses a
   * worker.
   */
  default void onPlacementChanged(Placement previous, Placement current) {}

  /** The attempt has ended. No callback follows, but started tasks may still be running. */
  default void close() {}
}
