package io.docfed.benchmark.report;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the CPU time of local processes.
 *
 * @param pidsByRole the processes of the measured system
 * @param rolesWithDescendants each of their processes makes a reading scan the process table, which
 *     takes seconds with a thousand processes on saturated cores
 */
public record CpuMeter(Map<String, List<Long>> pidsByRole, Set<String> rolesWithDescendants) {
  /** CPU nanoseconds so far. */
  record CpuSample(Map<String, Map<Long, Long>> nanosByRoleAndPid, long driverNanos) {
    /** Counts the processes that are alive in this reading; one that has ended since is lost. */
    Map<String, Long> subtractByRole(CpuSample earlier) {
      Map<String, Long> result = new TreeMap<>();
      nanosByRoleAndPid.forEach(
          (role, nanosByPid) -> {
            Map<Long, Long> before = earlier.nanosByRoleAndPid.getOrDefault(role, Map.of());
            nanosByPid.forEach(
                (pid, nanos) ->
                    result.merge(
                        role, Math.max(0, nanos - before.getOrDefault(pid, 0L)), Long::sum));
          });
      return result;
    }
  }

  CpuSample readCpu() {
    Map<String, Map<Long, Long>> nanosByRole = new HashMap<>();
    pidsByRole.forEach(
        (role, pids) ->
            nanosByRole.put(
                role,
                pids.stream()
                    .flatMap(pid -> ProcessHandle.of(pid).stream())
                    .flatMap(
                        process ->
                            Stream.concat(
                                Stream.of(process),
                                rolesWithDescendants.contains(role)
                                    ? process.descendants()
                                    : Stream.of()))
                    .collect(
                        Collectors.toMap(ProcessHandle::pid, CpuMeter::readNanos, Long::max))));
    return new CpuSample(nanosByRole, readNanos(ProcessHandle.current()));
  }

  private static long readNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
