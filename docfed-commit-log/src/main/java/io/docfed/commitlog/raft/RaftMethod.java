package io.docfed.commitlog.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.docfed.commitlog.protocol.Methods;

/** Raft's calls, with their message types. */
enum RaftMethod {
  APPEND_ENTRIES(
      RpcRequests.AppendEntriesRequest.getDefaultInstance(),
      RpcRequests.AppendEntriesResponse.getDefaultInstance()),
  REQUEST_VOTE(
      RpcRequests.RequestVoteRequest.getDefaultInstance(),
      RpcRequests.RequestVoteResponse.getDefaultInstance()),
  INSTALL_SNAPSHOT(
      RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
      RpcRequests.InstallSnapshotResponse.getDefaultInstance()),
  TIMEOUT_NOW(
      RpcRequests.TimeoutNowRequest.getDefaultInstance(),
      RpcRequests.TimeoutNowResponse.getDefaultInstance()),
  GET_FILE(
      RpcRequests.GetFileRequest.getDefaultInstance(),
      RpcRequests.GetFileResponse.getDefaultInstance());

  @SuppressWarnings("ImmutableEnumChecker") // Protobuf messages are immutable.
  private final Message requestType;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Message responseType;

  RaftMethod(Message requestType, Message responseType) {
    this.requestType = requestType;
    this.responseType = responseType;
  }

  static RaftMethod getForRequest(Message request) {
    for (RaftMethod method : values()) {
      if (method.requestType.getClass() == request.getClass()) {
        return method;
      }
    }
    throw new IllegalArgumentException("unsupported Raft request " + request.getClass());
  }

  int getNumber() {
    return Methods.FIRST_RAFT_METHOD + ordinal();
  }

  Message getResponseType() {
    return responseType;
  }

  Message parseRequest(byte[] bytes) throws InvalidProtocolBufferException {
    return requestType.getParserForType().parseFrom(bytes);
  }

  Message parseResponse(byte[] bytes) throws InvalidProtocolBufferException {
    return responseType.getParserForType().parseFrom(bytes);
  }
}
