package io.stagger.worker.node;

import io.stagger.api.Algorithm;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.jspecify.annotations.Nullable;

/**
 * Loads classes and resources from a jar in memory, so that no disk fault affects them. The
 * superclass has no URLs, and only defines packages from the manifest.
 */
final class JarClassLoader extends URLClassLoader {
  static {
    ForkJoinThreadFactory.installAsDefault();
  }

  private final Manifest manifest = new Manifest();
  private final boolean isMultiRelease;
  private volatile @Nullable ZipFile openJar;

  /** Throws if {@code content} is not a jar. */
  JarClassLoader(byte[] content) throws IOException {
    super(new URL[0], Algorithm.class.getClassLoader());
    ZipFile jar =
        ZipFile.builder().setSeekableByteChannel(new SeekableInMemoryByteChannel(content)).get();
    openJar = jar;
    ZipArchiveEntry manifestEntry = findLastEntry(jar, JarFile.MANIFEST_NAME);
    if (manifestEntry != null) {
      try (InputStream input = jar.getInputStream(manifestEntry)) {
        manifest.read(input);
      }
    }
    isMultiRelease =
        Boolean.parseBoolean(manifest.getMainAttributes().getValue(Attributes.Name.MULTI_RELEASE));
  }

  /** Releases the jar, since a thread-local value of the job can keep this loader reachable. */
  @Override
  public void close() throws IOException {
    openJar = null;
    super.close();
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    URL resource = findResource(name.replace('.', '/') + ".class");
    if (resource == null) {
      throw new ClassNotFoundException(name);
    }
    try (InputStream input = resource.openStream()) {
      byte[] bytecode = input.readAllBytes();
      URL location = createUrl("");
      String packageName = name.substring(0, Math.max(0, name.lastIndexOf('.')));
      if (!packageName.isEmpty() && getDefinedPackage(packageName) == null) {
        definePackage(packageName, manifest, location);
      }
      return defineClass(
          name, bytecode, 0, bytecode.length, new CodeSource(location, (CodeSigner[]) null));
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  @Override
  public @Nullable URL findResource(String name) {
    ZipFile jar = openJar;
    return jar == null || findEntry(jar, name) == null ? null : createUrl(name);
  }

  @Override
  public Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }

  /** Resolves {@code name} as {@link JarFile} does for the running Java version. */
  private @Nullable ZipArchiveEntry findEntry(ZipFile jar, String name) {
    int newestVersion =
        isMultiRelease && !name.startsWith("META-INF/") ? Runtime.version().feature() : 0;
    Stream<String> versionedNames =
        IntStream.iterate(
                newestVersion,
                version -> version >= JarFile.baseVersion().feature(),
                version -> version - 1)
            .mapToObj(version -> "META-INF/versions/" + version + "/" + name);
    return Stream.concat(versionedNames, Stream.of(name, name + "/"))
        .map(candidate -> findLastEntry(jar, candidate))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Of several entries with one name, {@link JarFile} reads the last. */
  private static @Nullable ZipArchiveEntry findLastEntry(ZipFile jar, String name) {
    return StreamSupport.stream(jar.getEntries(name).spliterator(), false)
        .reduce((_, later) -> later)
        .orElse(null);
  }

  private URL createUrl(String name) {
    try {
      return URL.of(new URI("stagger-jar", null, "/" + name, null), new EntryHandler(name));
    } catch (MalformedURLException | URISyntaxException e) {
      throw new IllegalArgumentException("invalid resource name '" + name + "'", e);
    }
  }

  private final class EntryHandler extends URLStreamHandler {
    private final String name;

    EntryHandler(String name) {
      this.name = name;
    }

    @Override
    protected URLConnection openConnection(URL resource) {
      return new URLConnection(resource) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() throws IOException {
          ZipFile jar = openJar;
          ZipArchiveEntry entry = jar == null ? null : findEntry(jar, name);
          if (jar == null || entry == null) {
            throw new FileNotFoundException("the job's jar has no entry '" + name + "'");
          }
          return jar.getInputStream(entry);
        }
      };
    }
  }
}
