#include "common/file.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

namespace stripecache {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class FileTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "file_test.XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    path_ = std::filesystem::path(pattern) / "file";
  }
  void TearDown() override { std::filesystem::remove_all(path_.parent_path()); }

  std::vector<std::string> ReadNumberedLines(std::string_view contents) {
    EXPECT_TRUE(ReplaceFile(path_, contents, 0600).IsOk());
    const Result<std::vector<TextLine>> lines = ReadTextLines(path_);
    std::vector<std::string> numbered_lines;
    for (const TextLine& line : *lines) {
      numbered_lines.push_back(fmt::format("{}:{}", line.line_number, line.text));
    }
    return numbered_lines;
  }

  std::filesystem::path path_;
};

TEST_F(FileTest, ReplacementKeepsPermissionsAndLeavesNoTemporaryFile) {
  ASSERT_TRUE(WriteFileAtomically(path_, "old contents", 0400).IsOk());
  ASSERT_TRUE(WriteFileAtomically(path_, "new").IsOk());
  EXPECT_EQ(*ReadFile(path_), "new");
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms::owner_read);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(path_.parent_path()), {}), 1);
}

TEST_F(FileTest, ReplacementKeepsOwnerAndGroup) {
  ASSERT_TRUE(ReplaceFile(path_, "old", 0600).IsOk());
  if (chown(path_.c_str(), 1234, 5678) != 0) GTEST_SKIP() << "the test needs CAP_CHOWN";
  ASSERT_TRUE(ReplaceFile(path_, "new", 0600).IsOk());
  struct stat attributes {};
  ASSERT_EQ(stat(path_.c_str(), &attributes), 0);
  EXPECT_EQ(attributes.st_uid, 1234);
  EXPECT_EQ(attributes.st_gid, 5678);
}

TEST_F(FileTest, FailedReplacementLeavesNoTemporaryFile) {
  std::filesystem::create_directory(path_);
  EXPECT_THAT(WriteFileAtomically(path_, "new").GetMessage(), HasSubstr(path_.native()));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(path_.parent_path()), {}), 1);
}

TEST_F(FileTest, ReadErrorsNameThePathAndTheCause) {
  EXPECT_THAT(ReadFile(path_).GetStatus().GetMessage(), HasSubstr("file': No such file"));
  EXPECT_THAT(ReadFile(path_.parent_path()).GetStatus().GetMessage(), HasSubstr("Is a directory"));
  EXPECT_THAT(ReadFile("/dev/zero", 100).GetStatus().GetMessage(), HasSubstr("limit of 100 bytes"));
}

TEST_F(FileTest, ReadsEveryLineEndingAndByteOrderMarkAlike) {
  using std::string_view_literals::operator""sv;  // NOLINT(misc-unused-using-decls)
  for (const std::string_view contents :
       {"x\n\né"sv, "\xef\xbb\xbfx\r\n \r\né \r\n\r\n"sv, "x\r\ré\r"sv,
        "\xff\xfex\0\r\0\n\0\n\0\xe9\0"sv, "\xfe\xff\0x\0\n\0\n\0\xe9"sv}) {
    EXPECT_THAT(ReadNumberedLines(contents), ElementsAre("1:x", "3:é"));
  }
}

}  // namespace
}  // namespace stripecache
