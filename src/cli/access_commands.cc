// The subcommands that manage named tokens and namespaces.

#include <algorithm>

#include "admin/access_format.h"
#include "admin/admin_client.h"
#include "cli/subcommands.h"
#include "cli/value_io.h"
#include "net/auth/credentials.h"
#include "net/auth/s3_keys.h"

namespace stripecache {
namespace {

using NamespaceChange = ChangeNamespaceRequest::Change;

// Adds the client options, from which `action` gets its client.
void SetAdminAction(Command& command, std::function<Status(AdminClient&)> action) {
  const auto options = std::make_shared<ClientOptions>();
  command.AddClientOptions(options.get());
  command.SetAction([options, action = std::move(action)] {
    RETURN_IF_ERROR(RequireAddress(*options));
    ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(*options));
    Status status = action(client);
    // That is the reply of a daemon to an unknown request.
    if (status.GetMessage().find("does not serve message type") == std::string::npos) return status;
    return Status(StatusCode::kRefused,
                  "the controller's release has no named tokens or namespaces; upgrade every "
                  "daemon, and run `stripecache upgrade finalize`");
  });
}

// The secret leaves this process only through its output.
Status CreateToken(AdminClient& client, const TokenGrant& grant) {
  const GeneratedToken token = GenerateToken();
  Status status = client.CallLeader(CreateTokenRequest{grant, token.keys}).GetStatus();
  if (status.IsOk()) status = WriteConfirmation(token.text + '\n');
  if (status.GetCode() != StatusCode::kOutcomeUnknown) return status;
  return MakeError(status.GetCode(), "{}; revoke the token {}, and create it again",
                   status.GetMessage(), QuoteText(grant.name));
}

Status RevokeToken(AdminClient& client, const std::string& name) {
  ASSIGN_OR_RETURN(const ListAccessReply listing, client.CallLeader(ListAccessRequest{name}));
  RevokeTokenRequest request{name};
  for (const ListedToken& token : listing.tokens) request.ids.push_back(token.id);
  if (request.ids.empty())
    return MakeError(StatusCode::kInvalidArgument, "there is no token {}", QuoteText(name));
  RETURN_IF_ERROR(client.CallLeader(request).GetStatus());
  return WriteConfirmation(fmt::format("Revoked the token {}.\n", QuoteText(name)));
}

// The output is valid input for a shell's eval.
Status PrintS3Keys(const std::string& token_file) {
  if (token_file.empty()) return {StatusCode::kInvalidArgument, "--token-file is required"};
  ASSIGN_OR_RETURN(const Credentials credentials, Credentials::LoadForClient(token_file));
  const Digest stored_key = ComputeStoredKey(credentials.GetPresentedTokens().front());
  return WriteStandardOutput(
      fmt::format("export AWS_ACCESS_KEY_ID={}\nexport AWS_SECRET_ACCESS_KEY={}\n",
                  FormatS3AccessKey(ComputeTokenId(stored_key)), ComputeS3SecretKey(stored_key)));
}

Status DeleteNamespace(AdminClient& client, const std::string& prefix) {
  ASSIGN_OR_RETURN(const ListAccessReply listing, client.CallLeader(ListAccessRequest{""}));
  if (std::ranges::count(listing.namespaces, prefix, &ListedNamespace::prefix) == 0)
    return MakeError(StatusCode::kInvalidArgument, "there is no namespace {}", QuoteText(prefix));
  RETURN_IF_ERROR(
      client.CallLeader(ChangeNamespaceRequest{NamespaceChange::kDelete, prefix}).GetStatus());
  return WriteConfirmation(
      fmt::format("Deleted the namespace {}. Its objects remain.\n", QuoteText(prefix)));
}

void AddListCommand(Command& parent, const std::string& description,
                    const ListAccessRequest& request) {
  Command command = parent.AddSubcommand("list", description);
  const auto is_json = std::make_shared<bool>();
  command.AddFlag("--json", is_json.get(), "Print JSON");
  SetAdminAction(command, [=](AdminClient& client) {
    ASSIGN_OR_RETURN(const ListAccessReply listing, client.CallLeader(request));
    return WriteStandardOutput(request.token_name ? FormatNamespaces(listing.namespaces, *is_json)
                                                  : FormatTokens(listing.tokens, *is_json));
  });
}

void AddTokenCommands(Command token) {
  Command create = token.AddSubcommand("create", "Create a token, and print it once");
  const auto grant = std::make_shared<TokenGrant>();
  create.AddOption("NAME", &grant->name, "Appears in logs and errors").SetRequired();
  const Option read =
      create.AddOption("--read", &grant->read_prefixes, "It may read the keys with this prefix")
          .SetValueName("PREFIX")
          .SetRepeatable();
  const Option write = create
                           .AddOption("--write", &grant->write_prefixes,
                                      "It may read, set and delete the keys with this prefix")
                           .SetValueName("PREFIX")
                           .SetRepeatable();
  create.AddFlag("--admin", &grant->is_admin, "It may access every key, and manage the cluster")
      .ExcludeOption(read)
      .ExcludeOption(write);
  SetAdminAction(create, [grant](AdminClient& client) { return CreateToken(client, *grant); });

  AddListCommand(token, "List the tokens and their prefixes", {});

  Command revoke = token.AddSubcommand("revoke", "End a token, also on open connections");
  const auto name = std::make_shared<std::string>();
  revoke.AddOption("NAME", name.get(), "The token's name").SetRequired();
  SetAdminAction(revoke, [name](AdminClient& client) { return RevokeToken(client, *name); });

  Command s3_keys = token.AddSubcommand("s3-keys", "Print the S3 keys of a file's first token");
  const auto token_file = std::make_shared<std::string>();
  s3_keys.AddOption("--token-file", token_file.get(), "File that contains the token")
      .SetValueName("FILE")
      .SetEnvironmentVariable("STRIPECACHE_TOKEN_FILE");
  s3_keys.SetAction([token_file] { return PrintS3Keys(*token_file); });
}

void AddLimitsCommand(Command command, NamespaceChange change) {
  const auto arguments = std::make_shared<ListedNamespace>();
  command.AddOption("PREFIX", &arguments->prefix, "The start of the namespace's keys")
      .SetRequired();
  const Option quota =
      command.AddSizeOption("--quota", &arguments->limits.quota_bytes,
                            "Beyond this size, it evicts its own objects; 0 is no limit");
  const Option reserve =
      command.AddSizeOption("--reserve", &arguments->limits.reserve_bytes,
                            "Within this size, it loses no objects to other namespaces");
  SetAdminAction(command, [=](AdminClient& client) {
    ChangeNamespaceRequest request{change, arguments->prefix};
    if (quota.IsPresent()) request.quota_bytes = arguments->limits.quota_bytes;
    if (reserve.IsPresent()) request.reserve_bytes = arguments->limits.reserve_bytes;
    const bool is_update = change == NamespaceChange::kUpdate;
    if (is_update && !request.quota_bytes && !request.reserve_bytes)
      return Status(StatusCode::kInvalidArgument, "an update needs --quota or --reserve");
    RETURN_IF_ERROR(client.CallLeader(request).GetStatus());
    return WriteConfirmation(fmt::format(
        "{} the namespace {}.\n", is_update ? "Updated" : "Created", QuoteText(request.prefix)));
  });
}

void AddNamespaceCommands(Command parent) {
  AddLimitsCommand(parent.AddSubcommand("create", "Create a namespace"), NamespaceChange::kCreate);
  AddListCommand(parent, "List the namespaces and their limits", {.token_name = ""});
  AddLimitsCommand(parent.AddSubcommand("update", "Change the limits of a namespace"),
                   NamespaceChange::kUpdate);
  Command command =
      parent.AddSubcommand("delete", "Remove the limits of a namespace, and keep its objects");
  const auto prefix = std::make_shared<std::string>();
  command.AddOption("PREFIX", prefix.get(), "The namespace's prefix").SetRequired();
  SetAdminAction(command,
                 [prefix](AdminClient& client) { return DeleteNamespace(client, *prefix); });
}

}  // namespace

void AddAccessCommands(Command& program) {
  AddTokenCommands(program.AddSubcommand("token", "Manage the tokens of teams and users"));
  AddNamespaceCommands(
      program.AddSubcommand("namespace", "Manage the quotas and reserves of prefixes"));
}

}  // namespace stripecache
