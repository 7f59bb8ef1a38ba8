package io.stategrid.cli.operator;

import io.stategrid.GridException;
import io.stategrid.cli.operator.MemberPoll.Answer;
import io.stategrid.cli.operator.SurveyedMember.Contact;
import io.stategrid.internal.cluster.OperatorCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;

/** {@code stategrid stop}. */
@Command(
    name = "stop",
    description =
        "Stops every member cleanly, and waits until none answers. Exits with 1 if a member was out"
            + " of contact, and may still run.")
public final class StopCommand extends ClusterCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      ClusterSurvey survey = connection.surveyCluster();
      if (!survey.view().hasCoordinator()) {
        throw new GridException(
            "the cluster has no coordinator, so nothing was stopped; see 'stategrid status'");
      }
      List<SurveyedMember> members =
          survey.members().stream().filter(member -> member.contact() != Contact.EXITED).toList();
      List<SurveyedMember> running = members.stream().filter(SurveyedMember::isRunning).toList();
      output.printf("Stopping %d members.%n", members.stream().filter(survey::isUp).count());
      connection.sendCommand(OperatorCommand.STOP_CLUSTER);
      awaitSilence(connection, running);
      Set<InetSocketAddress> closedAddresses =
          MemberPoll.findClosedPorts(
              members.stream()
                  .filter(member -> !member.isRunning())
                  .map(SurveyedMember::address)
                  .toList());
      List<String> unconfirmedNames =
          members.stream()
              .filter(member -> !member.isRunning() && !closedAddresses.contains(member.address()))
              .map(SurveyedMember::formatName)
              .toList();
      if (!unconfirmedNames.isEmpty()) {
        output.printf(
            "%d members have stopped. These were out of contact, and may still run: %s%n",
            running.size(), String.join(", ", unconfirmedNames));
        return EXIT_NEGATIVE;
      }
      output.println("No member answers any more: the cluster has stopped.");
      return 0;
    }
  }

  /** A process that a supervisor has started since has another member id, and is not awaited. */
  private void awaitSilence(ClusterConnection connection, List<SurveyedMember> members)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + getTimeout().toNanos();
    List<InetSocketAddress> addresses = members.stream().map(SurveyedMember::address).toList();
    while (true) {
      Map<InetSocketAddress, Answer> answers =
          MemberPoll.fetchAnswers(connection.getTransport(), addresses, ClusterSurveyor.DURATION);
      List<String> names =
          members.stream()
              .filter(member -> {
                Answer answer = answers.get(member.address());
                return answer != null && answer.memberId() == member.memberId();
              })
              .map(SurveyedMember::formatName)
              .toList();
      if (names.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new GridException(
            "%d members still run after timeout=%s: %s"
                .formatted(names.size(), timeoutText, String.join(", ", names)));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
