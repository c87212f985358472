#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/parser_test_support.h"

namespace stripecache {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Words = std::vector<std::string>;

class RequestParserTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(budget_.GetUsedBytes(), 0U); }

  BufferBudget budget_{kMiB};
  BudgetAccount account_{budget_};
};

TEST_F(RequestParserTest, ParsesPipelineInFragmentsOfAnySize) {
  const Words set{"SET", std::string("a\0\r\n", 4), std::string(100 * kKiB, 'v'), ""};
  for (const size_t fragment_size : {1, 2, 3, 1000, 1000000}) {
    const ParsedInput parsed =
        ParseWholeInput(EncodeRespRequest(set) + "\r\n*0\r\nPING\n", &account_, fragment_size);
    EXPECT_THAT(parsed.requests, ElementsAre(set, Words{}, Words{}, Words{"PING"}));
    EXPECT_EQ(parsed.final_error, "end of input");
  }
}

TEST_F(RequestParserTest, AppliesQuotingOfInlineCommands) {
  const std::string line = R"(  SET "a b\x41\n\"\xZ" 'c\'\n' "" d\e )";
  EXPECT_THAT(ParseWholeInput(line + "\r\n", &account_).requests,
              ElementsAre(Words{"SET", "a bA\n\"xZ", "c'\\n", "", "d\\e"}));
}

TEST_F(RequestParserTest, NamesTheCauseOfMalformedInput) {
  const std::pair<std::string, std::string> cases[] = {
      {"*x\r\n", "expected '*' and the argument count"},
      {"*1048577\r\n", "argument count 1048577 is not between"},
      {"*1\r\n:1\r\n", "expected '$'"},
      {"*1\r\n$-1\r\n", "bulk length -1 is not between"},
      {"*1\r\n$99999999999999999999\r\n", "expected '$'"},
      {"*1\r\n$1\r\nabc\r\n", "expected CRLF"},
      {"GET \"a\r\n", "unbalanced quotes"},
      {"GET 'a'b\r\n", "unbalanced quotes"},
      {std::string(kSmallRequestBytes + 1, 'a'), "a line exceeds the limit"},
  };
  for (const auto& [input, expected] : cases) {
    const ParsedInput parsed = ParseWholeInput(input, &account_);
    EXPECT_TRUE(parsed.requests.empty());
    EXPECT_THAT(parsed.final_error, HasSubstr(expected));
  }
}

TEST_F(RequestParserTest, NeverReturnsTruncatedRequest) {
  for (const std::string& input :
       {EncodeRespRequest({"SET", "k", "v"}), std::string("DEL k\r\n")}) {
    for (size_t size = 0; size < input.size(); ++size) {
      EXPECT_TRUE(ParseWholeInput(input.substr(0, size), &account_).requests.empty()) << size;
    }
  }
}

TEST_F(RequestParserTest, SkipsRequestBeyondBudgetAndContinues) {
  const std::string large_value =
      EncodeRespRequest({"SET", "k", std::string(2 * kMiB, '\n'), "EX"});
  const std::string many_arguments = EncodeRespRequest(Words(100000));
  EXPECT_THAT(ParseWholeInput(large_value + many_arguments + "PING\r\n", &account_).requests,
              ElementsAre(std::nullopt, std::nullopt, Words{"PING"}));
}

TEST_F(RequestParserTest, LimitsRequestBeforeAuthentication) {
  for (const std::string_view input : {"*100000\r\n", "*1\r\n$100000\r\n"}) {
    EXPECT_THAT(ParseWholeInput(input, nullptr).final_error, HasSubstr("before AUTH"));
  }
}

TEST(RequestBoundaryTest, FindsOnlyTheEndsOfRequests) {
  std::string input;
  for (const std::string& request :
       {EncodeRespRequest({"SET", "", "a,b\n\r\n*0\r\n"}), std::string("GET key\n"),
        std::string("\r\n"), EncodeRespRequest({})}) {
    for (size_t size = 1; size < request.size(); ++size)
      EXPECT_FALSE(EndsAtRequestBoundary(input + request.substr(0, size))) << request << size;
    input += request;
    EXPECT_TRUE(EndsAtRequestBoundary(input)) << request;
  }
}

}  // namespace
}  // namespace stripecache
