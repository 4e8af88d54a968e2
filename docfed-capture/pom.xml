<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.docfed</groupId>
    <artifactId>docfed</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>docfed-capture</artifactId>
  <description>Change data capture: turns the transactions of a live source into commits.</description>

  <dependencies>
    <dependency>
      <groupId>io.docfed</groupId>
      <artifactId>docfed-source-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.docfed</groupId>
      <artifactId>docfed-commit-log</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.docfed</groupId>
      <artifactId>docfed-commit-log</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
