package io.stagger.worker.fixedpoint;

import io.stagger.worker.fixedpoint.proto.Backup;
import io.stagger.worker.fixedpoint.proto.Message;
import io.stagger.worker.fixedpoint.unit.UnitJob;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Copies a unit's values to its other holder, from which a takeover starts. The values change
 * fastest at first, so the work between two copies doubles, up to a limit. Each recent loss halves
 * that limit, so frequent losses cannot undo all progress.
 */
final class Backups {
  /** In dense tasks. */
  static final double FIRST_BACKUP_WORK = 3;

  private static final double MAX_BACKUP_INTERVAL = 16;
  private static final double MIN_BACKUP_INTERVAL = 1;

  /** Encoded values. */
  record Content(ByteBuffer payload, boolean isFloat32) {}

  private Backups() {}

  static boolean isDue(HeldUnit unit) {
    return unit.work >= unit.backupWork;
  }

  /** Makes a backup due at the next task. */
  static void requestBackup(HeldUnit unit) {
    unit.backupWork = unit.work;
  }

  /** Runs in a task. Only a linear job accepts values that it has never computed. */
  static Content encodeValues(UnitJob job, double[] values) {
    // With a low tolerance, each takeover would undo the last digits again.
    if (job.allowsCompactValues()) {
      float[] rounded = new float[values.length];
      boolean isValid = true;
      for (int vertex = 0; vertex < values.length; vertex++) {
        rounded[vertex] = (float) values[vertex];
        isValid &= Float.isFinite(rounded[vertex]) && job.getJob().isValidValue(rounded[vertex]);
      }
      if (isValid) {
        ByteBuffer payload = allocatePayload(values.length, Float.BYTES);
        payload.asFloatBuffer().put(rounded);
        return new Content(payload, true);
      }
    }
    ByteBuffer payload = allocatePayload(values.length, Double.BYTES);
    payload.asDoubleBuffer().put(values);
    return new Content(payload, false);
  }

  private static ByteBuffer allocatePayload(int valueCount, int valueBytes) {
    return ByteBuffer.allocate(Math.multiplyExact(valueCount, valueBytes))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  static void sendBackup(Links links, HeldUnit unit, Content content, double recentLossCount) {
    double maxInterval =
        Math.max(MIN_BACKUP_INTERVAL, MAX_BACKUP_INTERVAL * Math.pow(0.5, recentLossCount));
    unit.backupWork = unit.work + Math.min(Math.max(unit.work, FIRST_BACKUP_WORK), maxInterval);
    unit.isSendingBackup = true;
    Backup.Builder backup =
        Backup.newBuilder().setUnit(unit.index).setIsFloat32(content.isFloat32());
    links.send(
        unit.otherHolder,
        Message.newBuilder().setBackup(backup),
        content.payload(),
        () -> unit.isSendingBackup = false);
  }

  /** Keeps the values until a takeover needs them. */
  static void storeBackup(HeldUnit unit, Backup backup, ByteBuffer payload) {
    if (unit.ownedEpochId < 0) {
      unit.generation = -1;
      unit.restorer = opened -> opened.setValues(decodeValues(backup, payload));
    }
  }

  private static double[] decodeValues(Backup backup, ByteBuffer payload) {
    ByteBuffer input = payload.duplicate().order(ByteOrder.LITTLE_ENDIAN);
    double[] values =
        new double[input.remaining() / (backup.getIsFloat32() ? Float.BYTES : Double.BYTES)];
    Arrays.setAll(values, _ -> backup.getIsFloat32() ? input.getFloat() : input.getDouble());
    return values;
  }
}
