package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;

/** Checks which modules and libraries each module's POM puts on its users' class path. */
class ModuleDependencyTest {
  private static final String INHERITED_ARTIFACT_IDS =
      "/*/*[local-name()='dependencies']/*[not(*[local-name()='scope']='test')"
          + " and not(*[local-name()='optional']='true')]/*[local-name()='artifactId']";

  @Test
  void storeInterfaceDependsOnlyOnTheModel() throws XPathExpressionException {
    assertThat(listDependencies("docfed-source"))
        .containsExactlyInAnyOrderElementsOf(listWithDependencies("docfed-model"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"embedded", "postgresql", "mongodb", "mysql", "http"})
  void storeDependsOnNoNodeAndNoTransport(String type) throws XPathExpressionException {
    Set<String> dependencies = listDependencies("docfed-store-" + type);
    assertThat(dependencies)
        .filteredOn(name -> name.startsWith("docfed-"))
        .contains("docfed-source")
        .isSubsetOf("docfed-source", "docfed-storage", "docfed-model");
    assertThat(dependencies).noneMatch(name -> name.matches("(netty|jraft)-.*"));
    assertThat(dependencies.contains("rocksdbjni")).isEqualTo(type.equals("embedded"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"source-node", "mediator", "view", "server"})
  void clientOfTheCommitLogDependsOnNoRaftServer(String module) throws XPathExpressionException {
    assertThat(listDependencies("docfed-" + module))
        .contains("docfed-commit-log-client")
        .doesNotContain("docfed-commit-log", "jraft-core");
  }

  /** Returns the artifact ids outside the test scope, transitively through docfed's modules. */
  private static Set<String> listDependencies(String module) throws XPathExpressionException {
    InputSource pom = new InputSource(Path.of("..", module, "pom.xml").toUri().toString());
    Set<String> dependencies = new TreeSet<>();
    for (Node artifactId :
        XPathFactory.newInstance()
            .newXPath()
            .evaluateExpression(INHERITED_ARTIFACT_IDS, pom, XPathNodes.class)) {
      dependencies.addAll(listWithDependencies(artifactId.getTextContent()));
    }
    return dependencies;
  }

  private static Set<String> listWithDependencies(String artifactId)
      throws XPathExpressionException {
    Set<String> artifactIds =
        artifactId.startsWith("docfed-") ? listDependencies(artifactId) : new TreeSet<>();
    artifactIds.add(artifactId);
    return artifactIds;
  }
}
