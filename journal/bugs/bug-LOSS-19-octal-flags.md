# LOSS-19: integer flags with a leading zero were octal

## Found by

Independent tester, operator's tools.

## Symptom

`--thread-seat-limit 0400` gave 256 seats. So `--retention-days 030` deleted takes six days early, and `090` was
refused.

## Cause

CLI11 converts integers with `strtoull` in base 0.

## Fix

`make_integer_flags_decimal` removes leading zeros from the values of every integer option of `cuckoo` and
`cuckoo-harness`. It finds them by their type, so later options are covered. TOML forbids leading zeros, and the API
reads decimal.

## Cost

A flag that was meant as octal changes its value.

## Test

`RealProcessUpTest.IntegerFlagsWithLeadingZerosAreDecimal`.
