<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.streamlift</groupId>
    <artifactId>streamlift</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>streamlift-cli</artifactId>
  <description>The command line</description>

  <dependencies>
    <dependency>
      <groupId>io.streamlift</groupId>
      <artifactId>streamlift-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.streamlift</groupId>
      <artifactId>streamlift-workload</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.streamlift</groupId>
      <artifactId>streamlift-sim</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>2.0.17</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>streamlift-cli</finalName>
    <plugins>
      <!-- Lists the jars that bin/streamlift runs. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputFile>${project.build.directory}/classpath</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
