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

  <artifactId>stategrid-risk</artifactId>
  <description>Positions, book exposure and limits on the public API.</description>

  <dependencies>
    <dependency>
      <groupId>io.stategrid</groupId>
      <artifactId>stategrid-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
    </dependency>
    <dependency>
      <groupId>io.stategrid</groupId>
      <artifactId>stategrid-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
