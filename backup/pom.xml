<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.streamlift</groupId>
    <artifactId>streamlift</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>streamlift-backup</artifactId>
  <description>Live backup, restore and import, over the Java client</description>

  <dependencies>
    <dependency>
      <groupId>io.streamlift</groupId>
      <artifactId>streamlift-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>1.6.0-1</version>
    </dependency>
  </dependencies>
</project>
