# The build context is the unpacked archive. See docs/operations/installation.md.
FROM eclipse-temurin:25-jre

RUN useradd --no-create-home --uid 10001 epochsync \
    && install --directory --owner epochsync --mode 700 /var/lib/epochsync
COPY lib /opt/epochsync/lib
COPY bin /opt/epochsync/bin

USER 10001
VOLUME /var/lib/epochsync
EXPOSE 7400 7500
ENTRYPOINT ["/opt/epochsync/bin/epochsync"]
CMD ["server", "--config", "/etc/epochsync/node.yaml"]
