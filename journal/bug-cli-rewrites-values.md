# T111: the CLI changed values

Found by an independent tester (a model). `--json` printed `0.00000050` as `5.0E-7` and a lone surrogate as `?`, and failed on
`1e9999999999`. Without `LANG`, a non-ASCII `--reference` was stored garbled.

**Cause.** Responses were parsed into `BigDecimal` and printed in the locale's encoding. The JVM decodes arguments as ASCII in the C locale.

**Fix.** `ExactJson` keeps the text of each number and escapes lone surrogates, and output is UTF-8. The launcher selects `C.UTF-8` instead
of the C locale, and `ArgumentCheck` refuses an argument that the JVM could not decode.

**Test.** `AdminCommandTest.printsValuesUnchanged` and `referenceIsSentUnchangedOrRefused`, and the cases `cli_rewrites_values` and
`cli_reference_in_posix_locale`.

**Cost.** Output is UTF-8 also on a terminal with another encoding.
