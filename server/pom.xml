<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.streamlift</groupId>
    <artifactId>streamlift</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>streamlift-server</artifactId>
  <description>The node process: threads, sockets and HTTP</description>

  <dependencies>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
      <version>1.10.0</version>
    </dependency>
    <dependency>
      <groupId>io.streamlift</groupId>
      <artifactId>streamlift-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.streamlift</groupId>
      <artifactId>streamlift-registry</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.streamlift</groupId>
      <artifactId>streamlift-client</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
