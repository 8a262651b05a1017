package io.stagger.algorithms.kmeans.kernel;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.net.URI;
import java.nio.file.Path;

/**
 * oneDNN's generator of small matrix products (BRGEMM). The library exports it under C++ names,
 * which belong to the version in pom.xml. Its C interface adds 1.5 microseconds to each product;
 * see journal/kmeans-int8.md.
 */
@SuppressWarnings("restricted")
final class OneDnn {
  /** The words in one row of an AMX tile. */
  static final int TILE_WORD_COUNT = 16;

  private static final int F32 = 3;
  private static final int S8 = 5;
  private static final int U8 = 6;
  private static final int STRIDED_BATCH = 3;
  private static final int ROW_MAJOR = 2;
  private static final int ISA_AVX2 = 0x7;
  private static final int ISA_AVX2_VNNI = 0xf;
  private static final int ISA_AVX512_VNNI = 0x67;
  private static final int ISA_AMX = 0xfef;
  private static final int TILE_CONFIGURATION_BYTES = 64;

  /** Far above the size of brgemm_desc_t. */
  private static final int DESCRIPTOR_BYTES = 16_384;

  private static final String NAMESPACE = "_ZN4dnnl4impl3cpu3x64";
  private static final SymbolLookup LIBRARY =
      SymbolLookup.libraryLookup(findLibrary(), Arena.global());
  private static final MethodHandle SET_MAX_ISA =
      bindFunction("dnnl_set_max_cpu_isa", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle GET_ISA =
      bindFunction("dnnl_get_effective_cpu_isa", FunctionDescriptor.of(JAVA_INT));
  private static final MethodHandle INITIALIZE_TILES =
      bindFunction(
          NAMESPACE + "17brgemm_init_tilesERKNS2_13brgemm_desc_tEPc",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
  private static final MethodHandle CONFIGURE_TILES =
      bindFunction(NAMESPACE + "18amx_tile_configureEPKc", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MethodHandle INITIALIZE_DESCRIPTOR =
      bindFunction(
          NAMESPACE
              + "16brgemm_desc_initEPNS2_13brgemm_desc_tENS2_9cpu_isa_tENS2_19brgemm_batch_kind_tE16"
              + "dnnl_data_type_tS7_bbNS2_15brgemm_layout_tEffllllllPKNS2_16brgemm_strides_tEb",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT)
              .appendArgumentLayouts(JAVA_BOOLEAN, JAVA_BOOLEAN, JAVA_INT, JAVA_FLOAT, JAVA_FLOAT)
              .appendArgumentLayouts(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG)
              .appendArgumentLayouts(JAVA_LONG, ADDRESS, JAVA_BOOLEAN));
  private static final MethodHandle FINALIZE_DESCRIPTOR =
      bindFunction(
          NAMESPACE + "20brgemm_desc_finalizeEPNS2_13brgemm_desc_tE",
          FunctionDescriptor.of(JAVA_INT, ADDRESS));
  private static final MethodHandle CREATE_KERNEL =
      bindFunction(
          NAMESPACE + "20brgemm_kernel_createEPPNS2_15brgemm_kernel_tERKNS2_13brgemm_desc_tE",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
  private static final MethodHandle EXECUTE_KERNEL =
      bindFunction(
          NAMESPACE
              + "21brgemm_kernel_executeEPKNS2_15brgemm_kernel_tEiPKvS7_PKNS2_22"
              + "brgemm_batch_element_tEPvSB_PKNS2_23brgemm_dynamic_values_tE",
          FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG)
              .appendArgumentLayouts(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.critical(false));

  /** Whether the kernels use AMX. oneDNN asks the operating system for the permission. */
  static final boolean USES_TILES = selectInstructionSet() == ISA_AMX;

  /** {@code tileConfiguration} is zero without AMX. */
  record Kernel(long address, MemorySegment tileConfiguration) {}

  private OneDnn() {}

  /**
   * Generates code that multiplies {@code rowCount} rows of uint8, {@code rowStride} bytes apart,
   * by a {@link Panel} of int8. The kernel is thread-safe, and is never freed.
   */
  static Kernel createKernel(long rowCount, long rowStride, long dimensionCount) {
    return generateKernel(U8, S8, rowCount, rowStride, dimensionCount);
  }

  /** Is {@link #createKernel} for float32, with {@code rowStride} in values. Needs no tiles. */
  static long createFloatKernel(long rowCount, long rowStride, long dimensionCount) {
    return generateKernel(F32, F32, rowCount, rowStride, dimensionCount).address();
  }

  private static Kernel generateKernel(
      int rowType, int panelType, long rowCount, long rowStride, long dimensionCount) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptor = arena.allocate(DESCRIPTOR_BYTES, 64);
      MemorySegment strides = arena.allocate(JAVA_LONG, 2);
      MemorySegment kernel = arena.allocate(JAVA_LONG);
      long width = Panel.WIDTH;
      callFunction(
          INITIALIZE_DESCRIPTOR,
          descriptor,
          0,
          STRIDED_BATCH,
          rowType,
          panelType,
          false,
          false,
          ROW_MAJOR,
          1f,
          0f,
          rowStride,
          width,
          width,
          rowCount,
          width,
          dimensionCount,
          strides,
          false);
      callFunction(FINALIZE_DESCRIPTOR, descriptor);
      callFunction(CREATE_KERNEL, kernel, descriptor);
      MemorySegment tileConfiguration = Arena.global().allocate(TILE_CONFIGURATION_BYTES, 64);
      if (USES_TILES && rowType == U8) {
        callFunction(INITIALIZE_TILES, descriptor, tileConfiguration);
      }
      return new Kernel(kernel.get(JAVA_LONG, 0), tileConfiguration);
    }
  }

  /** Configures the AMX tiles of the calling thread. */
  static void configureTiles(long configurationAddress) {
    try {
      CONFIGURE_TILES.invokeExact(configurationAddress);
    } catch (Throwable e) {
      throw new IllegalStateException("the configuration of AMX tiles failed", e);
    }
  }

  static void executeKernel(
      long kernel, long rowAddress, long panelAddress, long productAddress, long workspaceAddress) {
    try {
      EXECUTE_KERNEL.invokeExact(
          kernel, 1, rowAddress, panelAddress, 0L, productAddress, workspaceAddress, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("the call of a oneDNN kernel failed", e);
    }
  }

  /** The build unpacks the library beside this module's jar or class directory. */
  private static Path findLibrary() {
    String location = OneDnn.class.getProtectionDomain().getCodeSource().getLocation().toString();
    return Path.of(URI.create(location)).resolveSibling("native").resolve("libdnnl.so.3");
  }

  private static MethodHandle bindFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    return Linker.nativeLinker().downcallHandle(LIBRARY.findOrThrow(name), descriptor, options);
  }

  /** The system property lets tests and measurements select the kernels of older CPUs. */
  private static int selectInstructionSet() {
    String limit = System.getProperty("stagger.kmeans.maxIsa", "amx");
    int wideIsa = limit.equals("amx") ? ISA_AMX : ISA_AVX512_VNNI;
    int vnniIsa = VectorShapes.LANES == 16 ? wideIsa : ISA_AVX2_VNNI;
    callFunction(SET_MAX_ISA, limit.equals("avx2") ? ISA_AVX2 : vnniIsa);
    return invokeFunction(GET_ISA);
  }

  private static void callFunction(MethodHandle function, Object... arguments) {
    int status = invokeFunction(function, arguments);
    if (status != 0) {
      throw new IllegalStateException("oneDNN's " + function + " returned status " + status);
    }
  }

  private static int invokeFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("the call of oneDNN's " + function + " failed", e);
    }
  }
}
