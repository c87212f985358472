// The text and JSON output of `stripecache status`.
#pragma once

#include <string>

#include "admin/cluster_report.h"

namespace stripecache {

std::string FormatReportAsJson(const ClusterReport& report);

// Lists the nodes first, so that the summary stays on the screen with a large cluster.
std::string FormatReportAsText(const ClusterReport& report);

}  // namespace stripecache
