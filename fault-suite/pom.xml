<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.saltmarsh</groupId>
    <artifactId>saltmarsh-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>saltmarsh-fault-suite</artifactId>

  <dependencies>
    <dependency>
      <groupId>com.saltmarsh</groupId>
      <artifactId>saltmarsh-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.saltmarsh</groupId>
      <artifactId>saltmarsh-tools</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>saltmarsh-fault-suite</finalName>
  </build>
</project>
