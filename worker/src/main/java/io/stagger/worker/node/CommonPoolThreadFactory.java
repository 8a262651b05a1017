package io.stagger.worker.node;

import java.net.URLClassLoader;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import org.jspecify.annotations.Nullable;

/**
 * Creates the threads of the JDK's common pool, as {@code bin/lib/jvm.options} specifies. They run
 * the parallel streams of all jobs, so their context class loader follows the calling code's jar.
 */
public final class CommonPoolThreadFactory implements ForkJoinPool.ForkJoinWorkerThreadFactory {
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
      super(null, pool, /* preserveThreadLocals= */ false);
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
