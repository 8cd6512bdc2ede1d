# T123: enumerated values had a dotless i

Found by an independent tester (a model). In `tr_TR`, the API returned values such as `actıve`.

**Cause.** Jackson converts enum names to lower case in the default locale.

**Fix.** `Main` sets the default locale to `Locale.ROOT`, which covers every library and the digits of formatted numbers.

**Test.** `cases/operations/enum_values_in_turkish_locale`, because the locale belongs to the process.

**Cost.** None.
