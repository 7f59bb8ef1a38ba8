<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.stategrid</groupId>
    <artifactId>stategrid-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>stategrid-testkit</artifactId>
  <description>A cluster inside a test's JVM, on real or simulated time.</description>

  <dependencies>
    <dependency>
      <groupId>io.stategrid</groupId>
      <artifactId>stategrid-core</artifactId>
    </dependency>
  </dependencies>
</project>
