#include "coordinator/lyrics/lyrics.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace cuckoo::coordinator {
namespace {

using namespace std::string_view_literals;

/// Returns "START_MS TEXT|" for each line, or the error's message.
std::string describe_lyrics(std::string_view bytes) {
  const Result<api::Lyrics> lyrics = parse_lyrics(bytes);
  if (!lyrics) return lyrics.error().message;
  std::string text;
  for (const api::LyricLine& line : lyrics->lines())
    text += fmt::format("{} {}|", line.start_ms(), line.text());
  return text;
}

TEST(LyricsTest, ReadsUsualEncodingsAndLineEndings) {
  for (const std::string_view bytes :
       {"[0:01]é\n[0:02]b"sv, "\xef\xbb\xbf[0:01]é\r\n\r\n[0:02]b\r\n"sv, "[0:01]é\r[0:02]b\r"sv,
        "\xff\xfe[\0000\0:\0001\0]\0\xe9\0\n\0[\0000\0:\0002\0]\0b\0"sv,
        "\xfe\xff\0[\0000\0:\0001\0]\0\xe9\0\n\0[\0000\0:\0002\0]\0b"sv})
    EXPECT_EQ(describe_lyrics(bytes), "1000 é|2000 b|");
}

TEST(LyricsTest, ReadsEachFormOfATime) {
  for (const char* time : {"01:02.5", "1:02.50", "01:02.5004", "01:02,50", "01:02:50", "0:01:02.5",
                           "01.02.50", "01:02.50-1", "0:01:02:50", "01 : 02.5", "０１：０２．５"})
    EXPECT_EQ(describe_lyrics(fmt::format(" [{}] a ", time)), "62500 a|") << time;
}

TEST(LyricsTest, RepeatsSortsAndJoinsLines) {
  EXPECT_EQ(describe_lyrics("Title\n[ar:X]\n[0:05] [0:01]a\n[0:03]b\n[0:03]c\nd\n[Chorus]\n[0:04]"),
            "1000 a|3000 b\nc\nd|4000 |5000 a|");
}

TEST(LyricsTest, AppliesTheOffsetToEveryLine) {
  EXPECT_EQ(describe_lyrics("[0:00.2]a\n[0:02]b\n[Offset: +500]"), "0 a|1500 b|");
  EXPECT_EQ(describe_lyrics("[offset:-500]\n[0:02]b"), "2500 b|");
}

TEST(LyricsTest, DropsTheTimesOfWordsAndKeepsOtherBrackets) {
  EXPECT_EQ(describe_lyrics("[0:01][Ana] <0:01.1> a <0:01.5> <b>[0:01.9]c"), "1000 [Ana] a <b>c|");
}

TEST(LyricsTest, ReadsTimesThatToolsHaveRoundedOrShifted) {
  EXPECT_EQ(describe_lyrics("[-00:00.50]a\n[01:60.00]b"), "0 a|120000 b|");
}

TEST(LyricsTest, FindsATimeBehindInvisibleCharactersAndInJoinedFiles) {
  for (const char* separator :
       {"\n\ufeff", "\n\u00a0", "\n\u3000", "\n\u200b\u200f ", "\n\x1a", "\ufeff", "\u2028", ""})
    EXPECT_EQ(describe_lyrics(fmt::format("[0:01]a\n[0:02]b{}[0:01]c", separator)),
              "1000 a\nc|2000 b|")
        << separator;
  EXPECT_EQ(describe_lyrics("[0:01]\u00a0[0:03]a\u3000\n【0:02】b\n[ti:A [Live]]"),
            "1000 a|2000 b|3000 a|");
}

TEST(LyricsTest, KeepsACountInAndAPartInFullWidthBrackets) {
  EXPECT_EQ(describe_lyrics("[0:01][1,2,3,4] go\n【合】一起唱"),
            "1000 [1,2,3,4] go\n【合】一起唱|");
}

TEST(LyricsTest, KeepsBackgroundVocalsWithoutTheirMarker) {
  EXPECT_EQ(describe_lyrics("[0:01]a\n[bg:<0:02>b <0:03>c<0:04>]\n[0:05]d[BG: [0:06]e]\n"
                            "[0:07][bg:f]\n[v2: <0:08>g]\n[by:h]"),
            "1000 a\nb c|5000 d e|7000 f\ng|");
}

TEST(LyricsTest, NamesTheCauseOfARefusal) {
  std::string many_times;
  for (int count = 0; count < 2001; ++count) many_times += "[0:01]";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[0:01]caf\xe9", "save it as UTF-8"},
      {std::string("[\0000\0:\0001\0]\0"sv), "save it as UTF-8"},
      {"only words", "no line starts with a time"},
      {"[0:01]a\r\n[0:61]b", "line 2: \"0:61\" is not a time"},
      {"[0:01][0:61]a", "is not a time"},
      {"[0:01]a\n2. [0:02]b", "line 2: \"2. \" precedes the line's time"},
      {"[0:01]a\n(0:02.50)b", "needs square brackets"},
      {"[0:01]a\n0:02]b", "needs square brackets"},
      {"[offset:100]\n[0:01]a\n[offset:200]", "differs from an earlier offset"},
      {"[0:01 a", "lacks its closing bracket"},
      {"[offset:0.5s]", "whole number of milliseconds"},
      {"[0:01]" + std::string(1001, 'a'), "over 1000 bytes"},
      {many_times, "over 2000 timestamps"}};
  for (const auto& [bytes, cause] : cases)
    EXPECT_THAT(describe_lyrics(bytes), testing::HasSubstr(cause));
}

}  // namespace
}  // namespace cuckoo::coordinator
