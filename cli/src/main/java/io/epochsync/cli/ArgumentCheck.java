package io.epochsync.cli;

import java.util.List;
import java.util.Set;
import picocli.CommandLine;

/** Refuses the arguments that parse, but may not mean what the caller has typed. */
final class ArgumentCheck {
  /** The labels of the parameters whose values can start with a hyphen. */
  private static final Set<String> IDENTITY_LABELS = Set.of("USER", "DEVICE");

  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private ArgumentCheck() {}

  /** Throws {@link CommandLine.ParameterException}, which gives exit code 2. */
  static void requireUnambiguous(CommandLine.ParseResult arguments) {
    CommandLine command = arguments.asCommandLineList().getLast();
    List<String> words = arguments.originalArgs();
    for (String word : words) {
      if (word.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw new CommandLine.ParameterException(
            command,
            "Argument '" + word + "' is not text in the locale's encoding; set LC_ALL=C.UTF-8");
      }
    }
    boolean takesIdentity =
        command.getCommandSpec().positionalParameters().stream()
            .anyMatch(parameter -> IDENTITY_LABELS.contains(parameter.paramLabel()));
    boolean isPlainHelp =
        words.contains("--help") && command.getParseResult().matchedPositionals().isEmpty();
    if (takesIdentity
        && !isPlainHelp
        && (command.isUsageHelpRequested() || command.isVersionHelpRequested())) {
      throw new CommandLine.ParameterException(
          command, "Nothing was changed. Put -- before an ID that starts with a hyphen.");
    }
  }
}
