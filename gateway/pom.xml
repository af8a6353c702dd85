<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.streamlift</groupId>
    <artifactId>streamlift</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>streamlift-gateway</artifactId>
  <description>What a node's APIs share: who a caller is, what it may do, and whether it still waits</description>

  <dependencies>
    <dependency>
      <groupId>io.streamlift</groupId>
      <artifactId>streamlift-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
