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
   * Slots were vacated, bound or marked as leaving, or a handover was requested. No message of a
   * lost worker follows this call, and none of a bound worker precedes it. Without a grid, only
   * losses occur, and only in ITERATE stages and in imports whose layout tolerates them.
   */
  default void onPlacementChanged(Placement previous, Placement current) {}

  /** The attempt has ended. No callback follows, but started tasks may still be running. */
  default void close() {}
}
