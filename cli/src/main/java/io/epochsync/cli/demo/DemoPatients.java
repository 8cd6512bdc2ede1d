package io.epochsync.cli.demo;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;

/**
 * Creates the demo's synthetic patients. Each has a chart, its next appointment, and visit notes.
 */
final class DemoPatients {
  /** The route of the tablets' users. */
  static final int OWN_ROUTE = 1;

  private static final int OWN_PATIENTS_PER_TEAM = 5;
  private static final int PATIENTS_PER_ROUTE = 25;
  private static final int NOTES_PER_PATIENT = 28;
  private static final int DAYS_BETWEEN_VISITS = 3;

  private static final List<String> GIVEN_NAMES =
      splitList(
          "Ada,Amir,Bea,Chen,Dara,Emil,Farah,Gil,Hana,Ivo,Jun,Kofi,Lena,Mateo,Nia,Omar,Pia,Quinn,Rosa,Sami,Tess,Uma,Vera,Wen,Ximena,Yuri,Zoe");
  private static final List<String> NAME_STARTS =
      splitList(
          "Alder,Birch,Cedar,Dun,Elm,Fern,Glen,Hazel,Iron,Kings,Lark,Marsh,North,Oak,Pine,Reed,Stone,Thorn,Wil,Yar");
  private static final List<String> NAME_ENDS =
      splitList("brook,by,dale,field,ford,gate,ham,ley,more,ton,well,wood");
  private static final List<String> CONDITIONS =
      splitList(
          "Wound care,Heart failure,Type 2 diabetes,Hip replacement,COPD,Stroke recovery,Dementia,Hypertension");
  private static final List<String> OBSERVATIONS =
      splitList(
          "Slept well.,Appetite is good.,Medication reviewed.,No falls since the last visit.,Skin is intact.,Walked to the kitchen unaided.,Family was present.,Reports mild dizziness.,Fluid intake is low.,Exercises practiced.");

  /** A line of an import. */
  record Patient(String patient, List<String> teams, List<PatientRecord> records) {}

  record PatientRecord(String record, Map<String, Object> fields) {}

  /** The patients that the page's administrator can reassign and purge. */
  final List<Patient> examples = new ArrayList<>();

  /** The IDs of those that have an appointment on {@link #OWN_ROUTE} on {@link #date}. */
  final List<String> scheduledPatients = new ArrayList<>();

  private final Random random = new Random(1);
  private final LocalDate date;
  private int nextNumber = 1001;

  DemoPatients(LocalDate date) {
    this.date = date;
    addExample(
        "Alma Example", "Wound care", "Dressing changed. Mild redness at the lower edge.", "north");
    addExample(
        "Boris Sample", "Heart failure", "Weight stable. No swelling at the ankles.", "north");
    addExample(
        "Cora Mock", "Type 2 diabetes", "Glucose 128 mg/dL before breakfast.", "north", "south");
    addExample(
        "Dev Fixture", "Hip replacement", "Walked 40 m with a frame. Pain 3 of 10.", "south");
    addExample("Elsa Stub", "COPD", "Oxygen saturation 94%. Inhaler technique reviewed.", "south");
  }

  /**
   * Returns the patient at {@code index} in {@code team}. The first ones are on the own route
   * today.
   */
  Patient createPatient(String team, int index) {
    String id = "p-" + nextNumber++;
    boolean isScheduled = index < OWN_PATIENTS_PER_TEAM;
    int route = isScheduled ? OWN_ROUTE : OWN_ROUTE + 1 + index / PATIENTS_PER_ROUTE;
    List<PatientRecord> records = new ArrayList<>();
    String name =
        pickElement(GIVEN_NAMES) + " " + pickElement(NAME_STARTS) + pickElement(NAME_ENDS);
    records.add(createChart(name, pickElement(CONDITIONS)));
    if (isScheduled) {
      scheduledPatients.add(id);
      records.add(createAppointment(route, date, LocalTime.of(12, 30).plusMinutes(45L * index)));
    } else {
      LocalTime time = LocalTime.of(8, 0).plusMinutes(15L * random.nextInt(36));
      records.add(
          createAppointment(route, date.plusDays(random.nextInt(DAYS_BETWEEN_VISITS)), time));
    }
    for (int number = 1; number <= NOTES_PER_PATIENT; number++) {
      String text =
          String.format(
              Locale.ROOT,
              "BP %d/%d, pulse %d, %.1f \u00b0C. %s %s",
              random.nextInt(105, 160),
              random.nextInt(60, 95),
              random.nextInt(55, 100),
              random.nextDouble(36.1, 37.6),
              pickElement(OBSERVATIONS.subList(0, OBSERVATIONS.size() / 2)),
              pickElement(OBSERVATIONS.subList(OBSERVATIONS.size() / 2, OBSERVATIONS.size())));
      records.add(createNote(number, text, "nurse-" + (route + 2)));
    }
    return new Patient(id, List.of(team), records);
  }

  private void addExample(String name, String condition, String note, String... teams) {
    String id = "p-" + (101 + examples.size());
    LocalTime time = LocalTime.of(8, 0).plusMinutes(45L * examples.size());
    String author = teams[0].equals("north") ? "nurse-1" : "nurse-2";
    scheduledPatients.add(id);
    examples.add(
        new Patient(
            id,
            List.of(teams),
            List.of(
                createChart(name, condition),
                createAppointment(OWN_ROUTE, date, time),
                createNote(1, note, author))));
  }

  /** An index has no collation, so the chart has the lowercase keys of a search. */
  private static PatientRecord createChart(String name, String condition) {
    String key = name.toLowerCase(Locale.ROOT);
    return new PatientRecord(
        "chart",
        Map.of(
            "name",
            name,
            "condition",
            condition,
            "nameKey",
            key,
            "familyNameKey",
            key.substring(key.indexOf(' ') + 1)));
  }

  private static PatientRecord createAppointment(int route, LocalDate day, LocalTime time) {
    return new PatientRecord(
        "appointment-1", Map.of("route", route, "date", day.toString(), "time", time.toString()));
  }

  private PatientRecord createNote(int number, String text, String author) {
    Instant time =
        date.minusDays((long) DAYS_BETWEEN_VISITS * number)
            .atTime(8, 0)
            .toInstant(ZoneOffset.UTC)
            .plus(Duration.ofSeconds(random.nextInt(9 * 3600)));
    return new PatientRecord(
        "visit-" + number, Map.of("note", text, "author", author, "writtenAt", time.toString()));
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<String> splitList(String text) {
    return List.of(text.split(","));
  }
}
