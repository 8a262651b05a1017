# Build in the unpacked archive: docker build -f deploy/Dockerfile -t stagger .
FROM eclipse-temurin:25-jdk
RUN useradd --uid 10001 --home-dir /var/lib/stagger --create-home stagger \
    && install -d -o stagger /opt/stagger/cds
COPY bin /opt/stagger/bin
COPY lib /opt/stagger/lib
USER 10001
# With `container`, a worker requires --failure-domain.
ENV PATH=/opt/stagger/bin:$PATH container=oci
# The first start of a cluster writes the JVM caches.
RUN stagger cluster start --cluster /tmp/build --workers 2 --coordinators 1 --warm-up false \
    && stagger cluster stop --cluster /tmp/build \
    && rm -rf /tmp/build
WORKDIR /var/lib/stagger
EXPOSE 7400 7401 7402 7410
ENTRYPOINT ["stagger"]
