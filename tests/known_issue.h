#pragma once

#include <gtest/gtest-spi.h>

// NOLINTBEGIN(bugprone-macro-parentheses): `expectation` is a statement.
/// Passes only while `expectation`, such as EXPECT_LE(a, b), fails. So a test shows its bug, which
/// README.md lists as `bug_id`, and a fix must turn it into an ordinary test.
#define EXPECT_KNOWN_ISSUE(bug_id, expectation) \
  EXPECT_NONFATAL_FAILURE(expectation << (bug_id), bug_id)
// NOLINTEND(bugprone-macro-parentheses)
