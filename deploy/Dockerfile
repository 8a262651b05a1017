# Build in the unpacked archive: docker build -f deploy/Dockerfile -t stagger .
FROM eclipse-temurin:25-jdk
RUN useradd --uid 10001 --home-dir /var/lib/stagger --create-home stagger \
    && install -d -o stagger /opt/stagger/cds
COPY bin /opt/stagger/bin
COPY lib /opt/stagger/lib
USER 10001
# With `container`, a worker requires --failure-domain.
ENV PATH=/opt/stagger/bin:$PATH container=oci
RUN record-jvm-caches
WORKDIR /var/lib/stagger
EXPOSE 7400 7401 7402 7410
ENTRYPOINT ["stagger"]
