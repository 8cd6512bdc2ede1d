import { PAGES_MEDIA_TYPE } from '../../dist/protocol/page-reader.js';

export function createPageResponse(body) {
  return new Response(body, { headers: { 'Content-Type': PAGES_MEDIA_TYPE } });
}
