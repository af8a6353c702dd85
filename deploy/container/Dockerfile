# Build it at the top of the unpacked archive that has its own Java runtime:
#
#   docker build -f deploy/container/Dockerfile -t streamlift .
FROM debian:13-slim
COPY runtime /opt/streamlift/runtime
COPY lib /opt/streamlift/lib
COPY bin /opt/streamlift/bin
ENV PATH=/opt/streamlift/bin:/usr/bin
USER 65532:65532
EXPOSE 7300 7301 7400 7401
ENTRYPOINT ["/opt/streamlift/bin/streamlift"]
CMD ["--help"]
