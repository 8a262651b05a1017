package io.stagger.worker.node;

import io.stagger.api.Algorithm;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Enumeration;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads from a jar that may be deleted after the first class is loaded. The file stays open until
 * the loader is collected. The resource URLs of the superclass would open it again by its path.
 */
final class JarClassLoader extends URLClassLoader {
  private final JarFile jar;

  /** Throws if {@code file} is not a jar, which the superclass would skip silently. */
  JarClassLoader(Path file) throws IOException {
    super(new URL[] {file.toUri().toURL()}, Algorithm.class.getClassLoader());
    jar = new JarFile(file.toFile());
  }

  @Override
  public @Nullable URL findResource(String name) {
    JarEntry entry = jar.getJarEntry(name);
    try {
      return entry == null
          ? null
          : URL.of(new URI("stagger-jar", null, "/" + name, null), new EntryHandler(entry));
    } catch (MalformedURLException | URISyntaxException e) {
      throw new IllegalArgumentException("invalid resource name '" + name + "'", e);
    }
  }

  @Override
  public Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }

  private final class EntryHandler extends URLStreamHandler {
    private final JarEntry entry;

    EntryHandler(JarEntry entry) {
      this.entry = entry;
    }

    @Override
    protected URLConnection openConnection(URL resource) {
      return new URLConnection(resource) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() throws IOException {
          return jar.getInputStream(entry);
        }
      };
    }
  }
}
