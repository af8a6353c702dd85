package io.streamlift.gateway.access;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;

/** Copies, with another id, the requests that can make a {@link Removal}, and their answers. */
final class RequestIds {
    private RequestIds() {}

    static Request replaced(Request request, long id) {
        return switch (request) {
            case Request.Append append ->
                new Request.Append(
                        id,
                        append.stream(),
                        append.epoch(),
                        append.insist(),
                        append.expected(),
                        append.events(),
                        append.importMillis(),
                        append.births(),
                        append.onlyInEpoch());
            case Request.Retain retain ->
                new Request.Retain(
                        id,
                        retain.stream(),
                        retain.epoch(),
                        retain.insist(),
                        retain.ifEpoch(),
                        retain.expected(),
                        retain.wanted(),
                        retain.exclusive(),
                        retain.metadata(),
                        retain.intent());
            case Request.Administer administer -> new Request.Administer(id, administer.request());
            default -> throw new IllegalArgumentException("it removes nothing: " + request);
        };
    }

    /** An answer of any other kind does not say whether the change was made. */
    static Response replaced(Response response, long id) {
        return switch (response) {
            case Response.Appended appended ->
                new Response.Appended(id, appended.firstPosition(), appended.nextPosition());
            case Response.WrongPosition wrong -> new Response.WrongPosition(id, wrong.nextPosition());
            case Response.Retained retained -> replaced(retained, id);
            case Response.Redirect(long _, var record, int leader, boolean maybeStored, var made) ->
                new Response.Redirect(id, record, leader, maybeStored, made == null ? null : replaced(made, id));
            case Response.Failure failure -> new Response.Failure(id, failure.code(), failure.message());
            case Response.Deferred deferred -> new Response.Deferred(id, deferred.untilNeeded());
            case Response.Administered administered -> new Response.Administered(id, administered.reply());
            default -> new Response.Failure(id, ErrorCode.UNKNOWN, "the request was both a question and a change");
        };
    }

    private static Response.Retained replaced(Response.Retained retained, long id) {
        return new Response.Retained(
                id, retained.record(), retained.firstPosition(), retained.nextPosition(), retained.made());
    }
}
