// The program that `stripecache s3-gateway` executes, so that nodes map none of its libraries.

#include "cli/gateway_daemon.h"
#include "cli/tool_launcher.h"
#include "s3/http/field_text.h"
#include "s3/s3_server.h"

namespace stripecache {
namespace {

struct S3GatewayOptions {
  GatewayDaemonOptions common{.daemon = {.listen_address = "127.0.0.1:9000"}};
  S3ServerOptions server;
};

void DefineS3GatewayCommand(Command& program) {
  Command command = AddS3GatewayCommand(program);
  const auto options = std::make_shared<S3GatewayOptions>();
  AddGatewayOptions(command, &options->common);
  command
      .AddOption("--domain", &options->server.domain,
                 "Also serve each bucket as the host BUCKET.NAME")
      .SetValueName("NAME");
  command.SetAction([options] {
    options->server.domain = ConvertToLowerCase(options->server.domain);
    S3Server server(options->server);
    return RunGatewayDaemon(options->common, server.GetProtocol());
  });
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  return stripecache::RunProgram(argument_count, arguments, stripecache::DefineS3GatewayCommand);
}
