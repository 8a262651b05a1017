package io.stagger.worker.fixedpoint.unit;

/**
 * The heap that one worker's units may use for data that only saves time. A unit reserves it before
 * it allocates, and continues without the data if that fails. Thread-safe.
 */
public final class CacheBudget {
  /** The bytes of one cache. */
  final class Reservation {
    private long byteCount;

    /** Returns false, and changes nothing, if the budget cannot cover an increase. */
    boolean tryResize(long newByteCount) {
      synchronized (CacheBudget.this) {
        long growth = newByteCount - byteCount;
        if (growth > 0 && growth > maxBytes - reservedBytes) {
          return false;
        }
        reservedBytes += growth;
        byteCount = newByteCount;
        return true;
      }
    }

    /** Grows only if half of the budget then remains for the caches that save more time. */
    boolean tryGrowWithinHalf(long growthBytes) {
      synchronized (CacheBudget.this) {
        return reservedBytes + growthBytes <= maxBytes / 2 && tryResize(byteCount + growthBytes);
      }
    }

    /** Releases all but {@code retainedBytes}. */
    void shrinkTo(long retainedBytes) {
      boolean _ = tryResize(Math.min(byteCount, retainedBytes));
    }

    long getByteCount() {
      return byteCount;
    }

    /** Returns whether the limit has fallen, so that the owner must drop its cache. */
    boolean isRevoked() {
      synchronized (CacheBudget.this) {
        return byteCount > 0 && reservedBytes > maxBytes;
      }
    }
  }

  private long maxBytes = Long.MAX_VALUE;
  private long reservedBytes;

  public synchronized void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  Reservation createReservation() {
    return new Reservation();
  }
}
