<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.saltmarsh</groupId>
    <artifactId>saltmarsh-system</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>saltmarsh-tools</artifactId>
  <description>The load generator, the verifier, the local cluster and the admin client.</description>

  <dependencies>
    <dependency>
      <groupId>com.saltmarsh</groupId>
      <artifactId>saltmarsh-auction</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.saltmarsh</groupId>
      <artifactId>saltmarsh-io</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.alibaba.fastjson2</groupId>
      <artifactId>fastjson2</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
