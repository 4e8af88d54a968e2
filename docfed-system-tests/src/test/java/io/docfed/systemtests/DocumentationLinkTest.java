package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the relative links and anchors of the Markdown pages. */
class DocumentationLinkTest {
  private static final List<String> DOCUMENTATION_PATHS =
      List.of(
          "README.md", "CHANGELOG.md", "docs", "examples", "journal", "experiments", "benchmarks");
  private static final Pattern LINK = Pattern.compile("<(?:a href|img src)=\"([^\"]*)\"");
  private static final Parser PARSER = Parser.builder().build();
  private static final HtmlRenderer RENDERER =
      HtmlRenderer.builder().extensions(List.of(HeadingAnchorExtension.create())).build();

  @Test
  void linksResolveInRepository() throws IOException {
    for (String path : DOCUMENTATION_PATHS) {
      assertThat(findBrokenLinks(CustomsConfig.REPOSITORY.resolve(path))).isEmpty();
    }
  }

  @Test
  void linksResolveInArchive(@TempDir Path checkout, @TempDir Path output) throws Exception {
    for (String path :
        Stream.concat(DOCUMENTATION_PATHS.stream(), Stream.of("docfed", "distribution", "LICENSE"))
            .toList()) {
      Commands.runChecked(
          "cp", "-R", CustomsConfig.REPOSITORY.resolve(path).toString(), checkout.toString());
    }
    // A timestamp that is newer than the copied files makes the launcher skip the Maven build.
    Path libraryDirectory = Files.createDirectories(checkout.resolve("docfed-cli/target/runtime"));
    Files.createFile(libraryDirectory.resolve("docfed-cli-1.jar"));
    Files.createFile(libraryDirectory.resolve(".timestamp"));
    ProcessBuilder command = new ProcessBuilder(checkout.resolve("docfed").toString(), "dist");
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));

    String archive = Commands.runCommand(command).requireSuccess().strip();
    Commands.runChecked("tar", "-xzf", archive, "-C", output.toString());

    assertThat(output.resolve("docfed-1/README.md")).exists();
    assertThat(findBrokenLinks(output)).isEmpty();
  }

  @Test
  void reportsMissingFilesAndAnchors(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("target.md"), "# The `first` heading\n");
    Path page =
        Files.writeString(
            directory.resolve("page.md"),
            """
            # Title
            [a](#title) [b](target.md#the-first-heading) [c](https://docfed.example/) `[d](code)`
            [e](#absent) [f](target.md#title) ![g](absent.png)
            """);

    assertThat(findBrokenLinks(directory))
        .containsExactly(page + ": #absent", page + ": target.md#title", page + ": absent.png");
  }

  /** Returns "page: link" for each broken link in the Markdown files at or below {@code root}. */
  private static List<String> findBrokenLinks(Path root) throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path page : paths.filter(path -> path.toString().endsWith(".md")).toList()) {
        for (String link :
            LINK.matcher(renderHtml(page)).results().map(match -> match.group(1)).toList()) {
          if (isBroken(page, URI.create(link))) {
            brokenLinks.add(page + ": " + link);
          }
        }
      }
    }
    return brokenLinks;
  }

  private static boolean isBroken(Path page, URI link) throws IOException {
    if (link.isAbsolute()) {
      return false;
    }
    Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
    return !Files.exists(target)
        || (link.getFragment() != null
            && !renderHtml(target).contains(" id=\"" + link.getFragment() + "\""));
  }

  private static String renderHtml(Path page) throws IOException {
    return RENDERER.render(PARSER.parse(Files.readString(page)));
  }
}
