<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.docfed</groupId>
    <artifactId>docfed</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>docfed-source</artifactId>
  <description>The store interface, mappings and the conformance suite.</description>

  <dependencies>
    <dependency>
      <groupId>io.docfed</groupId>
      <artifactId>docfed-model</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Publishes the store conformance suite. Dependants need the jar even when tests are skipped. -->
      <plugin>
        <groupId>org.apache.maven.plugins</groupId>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
