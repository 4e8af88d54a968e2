package io.docfed.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.ClassPrepareRequest;
import io.docfed.systemtests.fixture.ClusterFile.Node;
import io.docfed.systemtests.fixture.Polling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The points between the steps of an amendment, in protocol order. A debugger's breakpoint stops
 * the process there, so the engine needs no hooks. A step whose method no longer exists, or is
 * never reached, fails the test.
 */
enum AmendmentStep {
  BEFORE_PREPARE("mediator", "source.client.RemoteSources", "prepare", false),
  BEFORE_INTENT("source", "source.node.prepare.PrepareService", "saveBatch", false),
  AFTER_INTENT("source", "source.node.prepare.Intents", "save", true),
  BEFORE_COMMIT("mediator", "commitlog.client.CommitLogClient", "commitAmendments", false),
  BEFORE_LOG_APPEND("commit-log", "commitlog.raft.LogMember", "proposeCommand", false),
  BEFORE_LOG_APPLY("commit-log", "commitlog.raft.RaftStateMachine", "applyEntry", false),
  BEFORE_LOG_RESPONSE("commit-log", "commitlog.protocol.DecisionCodec", "encodeDecision", false),
  AFTER_COMMIT("mediator", "commitlog.protocol.DecisionCodec", "decodeDecision", false),
  BEFORE_SOURCE_APPLY("source", "source.node.apply.ReplayBatch", "applyTo", false),
  AFTER_SOURCE_APPLY("source", "source.node.apply.ReplayBatch", "applyTo", true);

  private final String role;
  private final String className;
  private final String methodName;
  private final boolean isAtReturn;

  AmendmentStep(String role, String className, String methodName, boolean isAtReturn) {
    this.role = role;
    this.className = "io.docfed." + className;
    this.methodName = methodName;
    this.isAtReturn = isAtReturn;
  }

  static List<AmendmentStep> listSteps(String role) {
    return Stream.of(values()).filter(step -> step.role.equals(role)).toList();
  }

  boolean isMethodDeclared() throws ClassNotFoundException {
    return Stream.of(Class.forName(className).getDeclaredMethods())
        .anyMatch(method -> method.getName().equals(methodName));
  }

  /** Returns whether every node of the role reaches this step, and not only the leader. */
  boolean isOnEveryNode() {
    return this != BEFORE_LOG_APPEND && this != BEFORE_LOG_RESPONSE;
  }

  /** Kills the first of the nodes that reaches this step, and returns it. */
  Node crashFirstNodeAtStep(ProcessFederation federation, List<Node> nodes) throws Exception {
    Map<Node, VirtualMachine> machines = new HashMap<>();
    for (Node node : nodes) {
      VirtualMachine machine = attachDebugger(node);
      machines.put(node, machine);
      ClassPrepareRequest classLoading = machine.eventRequestManager().createClassPrepareRequest();
      classLoading.addClassFilter(className);
      classLoading.enable();
      machine.classesByName(className).stream()
          .filter(ReferenceType::isPrepared)
          .forEach(this::setBreakpoint);
    }
    List<Node> stopped = new ArrayList<>();
    Polling.waitUntil(
        "a node reaches " + this,
        () -> {
          for (Node node : nodes) {
            if (hasReachedBreakpoint(machines.get(node))) {
              return stopped.add(node);
            }
          }
          return false;
        });
    machines.remove(stopped.getFirst());
    federation.killNodes(stopped);
    machines.values().forEach(VirtualMachine::dispose);
    return stopped.getFirst();
  }

  private boolean hasReachedBreakpoint(VirtualMachine machine) throws InterruptedException {
    EventSet events = machine.eventQueue().remove(1);
    if (events == null) {
      return false;
    }
    if (events.stream().anyMatch(BreakpointEvent.class::isInstance)) {
      return true;
    }
    for (Object event : events) {
      if (event instanceof ClassPrepareEvent loaded) {
        setBreakpoint(loaded.referenceType());
      }
    }
    events.resume();
    return false;
  }

  private void setBreakpoint(ReferenceType type) {
    List<Method> methods =
        type.methodsByName(methodName).stream().filter(method -> !method.isAbstract()).toList();
    assertThat(methods).as("the methods %s.%s", className, methodName).isNotEmpty();
    for (Method method : methods) {
      // The last instruction of a void method is its one-byte return.
      long codeIndex = isAtReturn ? method.bytecodes().length - 1 : 0;
      type.virtualMachine()
          .eventRequestManager()
          .createBreakpointRequest(method.locationOfCodeIndex(codeIndex))
          .enable();
    }
  }

  private static VirtualMachine attachDebugger(Node node) throws Exception {
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.name().equals("com.sun.jdi.SocketAttach"))
            .findFirst()
            .orElseThrow();
    Map<String, Connector.Argument> arguments = connector.defaultArguments();
    arguments.get("hostname").setValue(node.address().getHostString());
    arguments
        .get("port")
        .setValue(
            Integer.toString(node.address().getPort() + ProcessFederation.DEBUGGER_PORT_OFFSET));
    return connector.attach(arguments);
  }
}
