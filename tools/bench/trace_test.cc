#include "bench/trace.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace stripecache {
namespace {

using enum FaultAction;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string kHeader = "time_us,op,key,size\n";
const std::string kFaultHeader = "time_us,action,node_index,duration_us\n";

class TraceTest : public testing::Test {
 protected:
  TraceTest() { std::filesystem::create_directories(directory_); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  Result<Workload> ParseTrace(const std::string& trace, const std::string& faults = "") {
    std::ofstream(directory_ / "trace.csv") << trace;
    std::ofstream(directory_ / "faults.csv") << faults;
    ASSIGN_OR_RETURN(Workload workload, ReadTrace(directory_));
    ASSIGN_OR_RETURN(workload.faults, ReadTraceFaults(directory_, /*node_count=*/4));
    return workload;
  }

  const std::filesystem::path directory_ = fmt::format("{}/trace-{}", testing::TempDir(), getpid());
};

TEST_F(TraceTest, ReadsTheFormatsThatEditorsAndSpreadsheetsSave) {
  for (const char* text : {
           "time_us,op,key,size\n5,set,a,1000\n7,delete,b,0",
           "\xEF\xBB\xBFtime_us,op,key,size\r\n\r\n5,set,a,1000\r\n7,delete,b,\r\n,,,\r\n",
           "Trace of Monday\nTime_us;OP;Key;Size;Note\n5;SET;a;1000;x\n# comment\n7;Delete;b\n",
           "key\tsize\top\ttime_us\nb\t0\tdelete\t7.0\na\t1000.0\tset\t5\n",
           ",time_us, op, key, size\n0, 5, \"set\" , \"a\", 1e3\n1, 7, delete, b, 0,\n",
       }) {
    const Result<Workload> workload = ParseTrace(text);
    ASSERT_TRUE(workload.IsOk()) << workload.GetStatus().GetMessage();
    std::string description;
    for (const ScheduledOperation& operation : workload->operations) {
      description +=
          fmt::format("{} {} {} {};", operation.time / 1us, GetOperationName(operation.type),
                      workload->keys[operation.key_index], operation.size_bytes);
    }
    EXPECT_EQ(description, "5 set a 1000;7 delete b 0;") << text;
  }
}

TEST_F(TraceTest, NumbersHostsAndProcessesConsecutively) {
  for (const char* text : {
           "time_us,op,key,size,host_index,process_index\n1,get,a,1,7,90\n2,get,a,1,3,5\n"
           "3,get,a,1,7,4",
           "\xEF\xBB\xBFProcess Index;Host_Index;time_us;op;key;size\r\n90;7.0;1;get;a;1\r\n"
           "5;3;2;get;a;1\r\n\r\n4;7;3;get;a;1\r\n",
       }) {
    const Result<Workload> workload = ParseTrace(text);
    ASSERT_TRUE(workload.IsOk()) << workload.GetStatus().GetMessage();
    EXPECT_THAT(workload->host_labels, ElementsAre(3, 7));
    EXPECT_EQ(workload->processes_per_host, 2);
    std::string description;
    for (const ScheduledOperation& operation : workload->operations) {
      description += fmt::format("{}/{} ", operation.host_index, operation.process_index);
    }
    EXPECT_EQ(description, "1/1 0/0 1/0 ") << text;
  }
}

TEST_F(TraceTest, AcceptsEitherIndexColumnAlone) {
  const Result<Workload> hosts = ParseTrace("time_us,op,key,size,host_index\n1,get,a,1,2");
  EXPECT_THAT(hosts->host_labels, ElementsAre(2));
  EXPECT_EQ(hosts->processes_per_host, 0);
  const Result<Workload> processes = ParseTrace("time_us,op,key,size,process_index\n1,get,a,1,2");
  EXPECT_THAT(processes->host_labels, ElementsAre(0));
  EXPECT_EQ(processes->processes_per_host, 1);
  EXPECT_THAT(ParseTrace(kHeader + "1,get,a,1")->host_labels, ElementsAre());
}

TEST_F(TraceTest, RejectsInvalidHostIndexes) {
  std::string text = "time_us,op,key,size,host_index\n1,get,a,1,0\n";
  for (const std::string index : {"", "-1", "1.5", "worker-1"}) {
    EXPECT_THAT(ParseTrace(fmt::format("{}2,get,a,1,{}", text, index)).GetStatus().GetMessage(),
                HasSubstr(fmt::format("trace.csv line 3: host_index is '{}'", index)));
  }
  for (int i = 1; i <= kMaxClientHostCount; ++i) text += fmt::format("2,get,a,1,{}\n", i);
  EXPECT_THAT(ParseTrace(text).GetStatus().GetMessage(), HasSubstr("has 257 hosts"));
}

TEST_F(TraceTest, PreservesTheBytesOfAQuotedKey) {
  EXPECT_THAT(ParseTrace(kHeader + "0,get,\" a,\"\"b\"\" \",1\n0,get,007,1")->keys,
              ElementsAre(" a,\"b\" ", "007"));
}

TEST_F(TraceTest, NamesTheFileLineAndCauseOfAnError) {
  for (const auto& [row, cause] : std::vector<std::pair<std::string, std::string>>{
           {"1,put,a,1", "op is 'put'"},
           {"-1,get,a,1", "time_us is '-1'"},
           {"#VALUE!,get,a,1", "time_us is '#VALUE!'"},
           {"nan,get,a,1", "time_us is 'nan'"},
           {"1,get,,1", "key has 0 bytes"},
           {"1,set,a,", "size is ''"},
           {"1,set,a,4.096", "size is '4.096'"},
           {"1,set,a,4.000", "size is '4.000'"},
           {"1,set,a,2e9", "size is '2e9'"},
           {"1,set,a,4,096", "the row has 5 fields"},
           {"1,set,\"a,4", "a quoted field has no closing quote"},
       }) {
    EXPECT_THAT(ParseTrace(fmt::format("{}\n{}", kHeader, row)).GetStatus().GetMessage(),
                HasSubstr("trace.csv line 3: " + cause));
  }
  EXPECT_THAT(ParseTrace("").GetStatus().GetMessage(), HasSubstr("no row in trace.csv"));
  EXPECT_THAT(ParseTrace("1,get,a,1\n").GetStatus().GetMessage(),
              HasSubstr("line 1: expected the header time_us,op,key,size"));
  EXPECT_THAT(
      ParseTrace(kHeader + "0,get,a,1", kFaultHeader + "1,kill,4,0").GetStatus().GetMessage(),
      HasSubstr("faults.csv line 2: node_index is '4'"));
}

TEST_F(TraceTest, ResumesANodeOnlyAfterTheLastOverlappingPause) {
  EXPECT_THAT(
      ParseTrace(kHeader + "0,get,a,1", kFaultHeader + "0,pause,1,10\n5,pause,1,10")->faults,
      ElementsAre(ScheduledFault{0us, kPause, 1}, ScheduledFault{5us, kPause, 1},
                  ScheduledFault{15us, kResume, 1}));
}

TEST_F(TraceTest, AcceptsFaultsOfAddedNodes) {
  EXPECT_THAT(
      ParseTrace(kHeader + "0,get,a,1", kFaultHeader + "3,add,,\n3,add,5,0\n9,kill,5,")->faults,
      ElementsAre(ScheduledFault{3us, kAdd, 2}, ScheduledFault{9us, kKill, 5}));
}

}  // namespace
}  // namespace stripecache
