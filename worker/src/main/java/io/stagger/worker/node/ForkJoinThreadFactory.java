package io.stagger.worker.node;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import org.jspecify.annotations.Nullable;

/**
 * Creates fork-join threads whose context class loader follows the calling code's jar. {@code
 * bin/lib/jvm.options} specifies it for the common pool, which runs the parallel streams of all
 * jobs.
 */
public final class ForkJoinThreadFactory implements ForkJoinPool.ForkJoinWorkerThreadFactory {
  /**
   * Makes this the factory of the pools that jobs create. The JDK's default sets the system class
   * loader, and is a final field without a system property. Call this before any job's code runs,
   * since compiled code keeps the old value.
   */
  static void installAsDefault() {
    try {
      Field field = ForkJoinPool.class.getField("defaultForkJoinWorkerThreadFactory");
      MethodHandles.lookup().ensureInitialized(ForkJoinPool.class);
      // A direct reference gives a compiler warning that cannot be suppressed.
      Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
      Field instanceField = unsafeClass.getDeclaredField("theUnsafe");
      instanceField.setAccessible(true);
      Object unsafe = instanceField.get(null);
      unsafeClass
          .getMethod("putObjectVolatile", Object.class, long.class, Object.class)
          .invoke(
              unsafe,
              unsafeClass.getMethod("staticFieldBase", Field.class).invoke(unsafe, field),
              unsafeClass.getMethod("staticFieldOffset", Field.class).invoke(unsafe, field),
              new ForkJoinThreadFactory());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot replace the default thread factory of ForkJoinPool", e);
    }
  }

  @Override
  public ForkJoinWorkerThread newThread(ForkJoinPool pool) {
    return new PoolThread(pool);
  }

  private static final class PoolThread extends ForkJoinWorkerThread {
    /** A method reference has only a hidden frame of its jar. */
    private static final StackWalker STACK_WALKER =
        StackWalker.getInstance(
            Set.of(
                StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.SHOW_HIDDEN_FRAMES));

    private @Nullable ClassLoader explicitLoader;

    /**
     * The loader of the code that set {@link #explicitLoader}, which applies only below its calls.
     */
    private @Nullable ClassLoader ownerLoader;

    PoolThread(ForkJoinPool pool) {
      super(null, pool, /* preserveThreadLocals= */ !pool.equals(ForkJoinPool.commonPool()));
      // An inherited loader would retain the classes of the job that started this thread.
      super.setContextClassLoader(ClassLoader.getSystemClassLoader());
    }

    @Override
    public ClassLoader getContextClassLoader() {
      List<ClassLoader> loaders = listCallerLoaders();
      return explicitLoader != null && loaders.contains(ownerLoader)
          ? explicitLoader
          : loaders.getFirst();
    }

    @Override
    public void setContextClassLoader(@Nullable ClassLoader loader) {
      List<ClassLoader> loaders = listCallerLoaders();
      // A restored default is not stored, since that would retain the classes of an ended job.
      explicitLoader = loaders.getFirst().equals(loader) ? null : loader;
      ownerLoader = explicitLoader == null ? null : loaders.getLast();
    }

    /**
     * Lists them from the innermost call. Only the classes of jobs have a {@link URLClassLoader}.
     */
    private static List<ClassLoader> listCallerLoaders() {
      List<ClassLoader> loaders =
          STACK_WALKER.walk(frames ->
              frames
                  .map(frame -> frame.getDeclaringClass().getClassLoader())
                  .filter(URLClassLoader.class::isInstance)
                  .toList());
      return loaders.isEmpty() ? List.of(ClassLoader.getSystemClassLoader()) : loaders;
    }
  }
}
