#include "bench/timeline_plot.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <span>

namespace stripecache {
namespace {

using Json = nlohmann::ordered_json;

// In pixels.
constexpr double kLeft = 70;
constexpr double kPlotWidth = 800;
constexpr double kPanelHeight = 200;
constexpr double kLatencyTop = 70;
constexpr double kCountTop = 320;
constexpr double kBottom = kCountTop + kPanelHeight;

struct Series {
  const char* field;
  const char* label;
  const char* color;
};

class Plot {
 public:
  Plot(const Json& timeline, Duration duration) : timeline_(timeline), duration_(duration) {}

  // The axis is logarithmic, from 0.1. Lower values are drawn there, at `min_label`.
  void DrawPanel(double top, const char* title, std::span<const Series> all_series,
                 const char* min_label) {
    constexpr int kMinExponent = -1;
    constexpr int kMaxExponent = 5;  // A timeout has infinite latency.
    int max_exponent = kMinExponent + 2;
    for (const Series& series : all_series) {
      for (const Json& second : timeline_) {
        while (max_exponent < kMaxExponent && second[series.field] > std::pow(10, max_exponent))
          ++max_exponent;
      }
    }
    const auto get_y = [&](double exponent) {
      const double fraction = (exponent - kMinExponent) / (max_exponent - kMinExponent);
      return top + kPanelHeight * (1 - std::clamp(fraction, 0.0, 1.0));
    };
    for (int exponent = kMinExponent; exponent <= max_exponent; ++exponent) {
      DrawLine(kLeft, get_y(exponent), kLeft + kPlotWidth, get_y(exponent), "#ddd");
      DrawText(kLeft - 8, get_y(exponent) + 4,
               exponent == kMinExponent ? min_label : fmt::format("{:g}", std::pow(10, exponent)),
               "black", "end");
    }
    DrawText(kLeft, top - 10, title);
    double legend_x = kLeft + 280;
    for (const Series& series : all_series) {
      DrawText(std::exchange(legend_x, legend_x + 130), top - 10, series.label, series.color);
      svg_ += fmt::format("<polyline fill='none' stroke='{}' points='", series.color);
      for (const Json& second : timeline_) {
        svg_ += fmt::format("{:.1f},{:.1f} ", GetX(second["second"].get<int>() * 1s + 500ms),
                            get_y(std::log10(second[series.field].get<double>())));
      }
      svg_ += "'/>\n";
    }
  }

  void DrawEvent(Duration time, std::string_view label, int row) {
    const double y = 14 + 13 * row;
    DrawLine(GetX(time), y - 9, GetX(time), kBottom, "#999");
    DrawText(GetX(time) + 3, y, label, "#555");
  }

  std::string FinishDocument() {
    const Duration step = 10s * (1 + duration_ / 150s);
    for (Duration time{0}; time <= duration_; time += step)
      DrawText(GetX(time), kBottom + 18, fmt::format("{} s", time / 1s), "black", "middle");
    return fmt::format(
        "<svg xmlns='http://www.w3.org/2000/svg' width='900' height='550' font-family='sans-serif' "
        "font-size='12'>\n<rect width='100%' height='100%' fill='white'/>\n{}</svg>\n",
        svg_);
  }

 private:
  double GetX(Duration time) const {
    return kLeft + kPlotWidth * ToSeconds(time) / ToSeconds(duration_);
  }
  void DrawLine(double x1, double y1, double x2, double y2, const char* color) {
    svg_ += fmt::format("<path d='M{:.1f} {:.1f}L{:.1f} {:.1f}' stroke='{}'/>\n", x1, y1, x2, y2,
                        color);
  }
  void DrawText(double x, double y, std::string_view text, const char* color = "black",
                const char* anchor = "start") {
    svg_ += fmt::format("<text x='{:.1f}' y='{:.1f}' fill='{}' text-anchor='{}'>{}</text>\n", x, y,
                        color, anchor, text);
  }

  const Json& timeline_;
  const Duration duration_;
  std::string svg_;
};

}  // namespace

std::string DrawTimelinePlot(const Json& timeline, Duration duration,
                             const std::vector<FaultEvent>& events) {
  Plot plot(timeline, duration);
  for (int row = 0; const auto& [time, label] : events) plot.DrawEvent(time, label, row++);
  plot.DrawPanel(kLatencyTop, "Get latency of objects in use (ms)",
                 std::to_array<Series>({{"p50_ms", "p50", "#0072b2"},
                                        {"p99_ms", "p99", "#d55e00"},
                                        {"max_ms", "maximum", "#aaaaaa"}}),
                 "&#8804;0.1");
  plot.DrawPanel(kCountTop, "Failures in each second",
                 std::to_array<Series>({{"backfill_misses", "backfill misses", "#009e73"},
                                        {"failed_sets", "failed sets", "#0072b2"},
                                        {"errors", "failed gets", "#cc79a7"},
                                        {"misses", "misses in use", "#d55e00"}}),
                 "0");
  return plot.FinishDocument();
}

}  // namespace stripecache
